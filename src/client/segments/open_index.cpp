#include "client/segments/open_index.hpp"

#include <algorithm>
#include <list>

#include "format/frame.hpp"

namespace cairn::client {
namespace {

using Sharing = ReadMode::Sharing;

bool has_page(const format::FrameRef& range, const format::FrameRef& page) {
  return range.segment == page.segment && (range == page || range.length == range.segment.length);
}

/// Reads of index pages that were started before they were needed. Safe on many threads.
class PagesAhead {
 public:
  PagesAhead(SegmentReader& reader, PageCache& cache) : reader_(reader), cache_(cache) {}

  /// It asks for single pages or whole segments, as other readers do, so the nodes' caches serve them all.
  void start(std::span<const format::FrameRef> pages) {
    const std::lock_guard lock(mutex_);
    std::size_t bytes = 0;
    std::size_t requests = 0;
    while (!pages.empty() && bytes < cache_.ahead_bytes / 2 && requests < most_started / 2) {
      const format::SegmentRef segment = pages.front().segment;
      const format::FrameRef all{segment, 0, segment.length};
      const bool coming = find(all) != started_.end();
      std::vector<format::FrameRef> lacking;
      std::size_t lacking_bytes = 0;
      for (; !pages.empty() && pages.front().segment == segment; pages = pages.subspan(1)) {
        if (coming || cache_.parsed.find(pages.front()) || cache_.stored.find(pages.front())) continue;
        lacking_bytes += lacking.emplace_back(pages.front()).length;
      }
      if (coming || lacking_bytes > std::size_t{segment.length} / 4 * 3) lacking = {all};
      for (const format::FrameRef& range : lacking) {
        if (find(range) == started_.end()) ask_for(range);
        bytes += range.length;
        ++requests;
      }
    }
  }

  /// Whether or not it was started.
  std::shared_ptr<const format::Page> read(const format::FrameRef& place) {
    if (const auto stored = cache_.stored.find(place)) return decode_page(bytes_of(*stored));
    std::unique_lock lock(mutex_);
    Line own;
    if (const auto found = find(place); found != started_.end()) {
      bytes_ -= found->range.length;
      own.splice(own.end(), started_, found);
    }
    lock.unlock();
    if (own.empty()) own.push_back(reader_.start(place, mode));
    const std::uint32_t start = own.front().range.offset;
    const Buffer frames = reader_.finish(std::move(own.front()));
    for (format::FrameRef page{place.segment, start}; page.offset - start < frames.size();
         page.offset += page.length) {
      const ByteView rest = ByteView(frames).subspan(page.offset - start);
      page.length = format::frame_sizes(rest).stored;
      cache_.stored.insert(page, std::make_shared<const std::string>(text_of(rest.first(page.length))));
    }
    return decode_page(frames.slice(place.offset - start, place.length));
  }

 private:
  using Line = std::list<SegmentReader::Pending>;
  static constexpr std::size_t most_started = 128;
  static constexpr ReadMode mode{.sharing = Sharing::always};

  /// These need the lock.
  Line::iterator find(const format::FrameRef& page) {
    return std::ranges::find_if(started_, [&](const auto& read) { return has_page(read.range, page); });
  }
  void ask_for(const format::FrameRef& range) {
    for (; started_.size() == most_started || bytes_ > cache_.ahead_bytes; started_.pop_front())
      bytes_ -= started_.front().range.length;
    started_.push_back(reader_.start(range, mode));
    bytes_ += range.length;
  }

  SegmentReader& reader_;
  PageCache& cache_;
  std::mutex mutex_;
  Line started_;  ///< Oldest first.
  std::size_t bytes_ = 0;
};

}  // namespace

std::shared_ptr<const format::Page> decode_page(ByteView stored) {
  const Buffer raw = Buffer::allocate(format::frame_sizes(stored).raw);
  format::decode_frame(stored, raw.span());
  return format::parse_page(raw);
}

format::IndexReader open_index(SegmentReader& reader, const format::FrameRef& root, PageCache* cache) {
  reader.set_version(root.segment.id.pack.txn);
  if (cache == nullptr) {
    return {root, [&reader](const format::FrameRef& place) {
              return decode_page(reader.read(place, {.sharing = Sharing::never}));
            }};
  }
  const auto pages = std::make_shared<PagesAhead>(reader, *cache);
  const auto source = [pages, cache](const format::FrameRef& place) {
    if (auto known = cache->parsed.find(place)) return known;
    auto page = pages->read(place);
    cache->parsed.insert(place, page);
    return page;
  };
  return {root, source, std::bind_front(&PagesAhead::start, pages)};
}

}  // namespace cairn::client
