#include "node/drain.hpp"

#include "commit/drain_share.hpp"

namespace cairn::node {
namespace {

constexpr Millis archive_patience = 10s;
// Held uploads take memory, which a late share of the older version may be waiting for.
constexpr Millis longest_hold = 30s;
// Small segments are read ahead up to this, which hides the round trips.
constexpr std::size_t least_share_bytes = 2 * MiB;

using commit::Pack;

std::uint64_t size_of(const Pack& pack) {
  std::uint64_t size = 0;
  for (const format::SegmentRef& segment : pack) {
    if (segment.id.offset != size)
      fail(Errc::corrupt, "the segment table has a gap in {}", object_name(segment.id.pack));
    size += segment.length;
  }
  return size;
}

/// Gathers a pack's segments in order, within its part of the window.
class PackReader {
 public:
  /// Returns when the window has room, and the first segment has come.
  PackReader(Budget& window, client::SegmentReader& reader, const Pack& pack, const std::stop_token& stop)
      : reader_(reader), pack_(pack), unasked_(pack.begin()), unread_(pack.begin()) {
    const std::size_t largest = std::ranges::max(pack, {}, &format::SegmentRef::length).length;
    share_bytes_ = std::min<std::uint64_t>(size_of(pack), std::max(largest, least_share_bytes));
    // Uploads that took turns for each segment would stand idle until the server hung up.
    const auto granted = std::make_shared<std::promise<Budget::Share>>();
    auto share = granted->get_future();
    window.acquire(share_bytes_, [granted](Budget::Share given) { granted->set_value(std::move(given)); });
    share_ = share.get();
    check_stop(stop);
    first_ = gather();
  }

  Buffer next() { return first_.empty() ? gather() : std::exchange(first_, {}); }

 private:
  Buffer gather() {
    const std::uint64_t end = unread_->id.offset + share_bytes_;
    for (; unasked_ != pack_.end() && unasked_->id.offset + unasked_->length <= end; ++unasked_)
      pending_.push_back(reader_.start({*unasked_, 0, unasked_->length}, background_read));
    const Buffer segment = reader_.finish(std::move(pending_.front()));
    pending_.pop_front();
    // The window is free for others while this upload waits for its reply.
    return segment.holding(++unread_ == pack_.end() ? std::move(share_) : share_);
  }

  client::SegmentReader& reader_;
  const Pack& pack_;
  Pack::const_iterator unasked_, unread_;
  std::uint64_t share_bytes_ = 0;
  Budget::Share share_;
  std::deque<client::SegmentReader::Pending> pending_;
  Buffer first_;
};

void upload(Resources& node, Budget& window, client::SegmentReader& reader, const Pack& pack,
            std::stop_source& hold, const archive::Patience& patience) {
  const std::string name = object_name(pack.front().id.pack);
  if (node.archive->surely_holds(name, size_of(pack), patience)) return;
  const auto open = [&] {
    const auto segments = std::make_shared<PackReader>(window, reader, pack, patience.stop);
    if (sleep_for(longest_hold, hold.get_token())) hold.request_stop();
    check_stop(patience.stop);
    return [segments] { return segments->next(); };
  };
  node.archive->put_stream(name, {size_of(pack), open}, patience);
}

}  // namespace

void drain(Resources& node, Drains& drains, const commit::DrainTask& task, std::stop_source hold,
           const std::stop_token& stop) {
  client::SegmentReader reader(node.session, {background_patience, stop});
  commit::DrainShare share(task);
  visit_portion(task.portion, reader, [&](const format::SegmentRef& segment) { share.add(segment); });
  const std::vector<Pack> packs = share.finish();
  std::size_t bytes = 0;
  for (const Pack& pack : packs) bytes += size_of(pack);
  const bool small = bytes <= commit::small_drain_bytes;
  if (small || !task.held) hold.request_stop();
  const std::stop_callback cancelled(stop, [&] { hold.request_stop(); });
  Uploads& uploads = small ? drains.small : drains.large;
  std::vector<Background::Job> jobs;
  jobs.reserve(packs.size());
  for (const Pack& pack : packs)
    jobs.push_back({0, [&] { upload(node, uploads.window, reader, pack, hold, {archive_patience, stop}); }});
  uploads.streams.run_all(jobs, stop);
}

}  // namespace cairn::node
