#include "client/segments/open_index.hpp"

#include <algorithm>
#include <list>

#include "format/frame.hpp"

namespace cairn::client {
namespace {

using Sharing = ReadMode::Sharing;

/// Reads of index pages that were started before they were needed. Safe on many threads.
class PagesAhead {
 public:
  PagesAhead(SegmentReader& reader, const ReadMode& mode) : reader_(reader), mode_(mode) {}

  void start(const format::FrameRef& place) {
    const std::lock_guard lock(mutex_);
    if (std::ranges::find(started_, place, &SegmentReader::Pending::range) != started_.end()) return;
    if (started_.size() == most_started) started_.pop_front();
    started_.push_back(reader_.start(place, mode_));
  }

  /// The page's frame, whether or not it was started.
  Buffer read(const format::FrameRef& place) {
    std::unique_lock lock(mutex_);
    const auto found = std::ranges::find(started_, place, &SegmentReader::Pending::range);
    std::list<SegmentReader::Pending> own;
    if (found != started_.end()) own.splice(own.end(), started_, found);
    lock.unlock();
    return own.empty() ? reader_.read(place, mode_) : reader_.finish(std::move(own.front()));
  }

 private:
  static constexpr std::size_t most_started = 32;

  SegmentReader& reader_;
  const ReadMode mode_;
  std::mutex mutex_;
  std::list<SegmentReader::Pending> started_;  ///< Oldest first.
};

}  // namespace

std::shared_ptr<const format::Page> decode_page(const Buffer& stored) {
  const Buffer raw = Buffer::allocate(format::frame_sizes(stored).raw);
  format::decode_frame(stored, raw.span());
  return format::parse_page(raw);
}

format::IndexReader open_index(SegmentReader& reader, const format::FrameRef& root, PageCache* cache) {
  reader.set_version(root.segment.id.pack.txn);
  const auto pages = std::make_shared<PagesAhead>(
      reader, ReadMode{.sharing = cache != nullptr ? Sharing::always : Sharing::never});
  const auto source = [pages, cache](const format::FrameRef& place) {
    if (auto known = cache != nullptr ? cache->find(place) : nullptr) return known;
    auto page = decode_page(pages->read(place));
    if (cache != nullptr) cache->insert(place, page);
    return page;
  };
  const auto hint = [pages, cache](const format::FrameRef& place) {
    if (cache != nullptr && !cache->find(place)) pages->start(place);
  };
  return {root, source, hint};
}

}  // namespace cairn::client
