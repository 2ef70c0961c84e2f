#include "node/drain.hpp"

#include "commit/drain_share.hpp"

namespace cairn::node {
namespace {

constexpr Millis archive_patience = 10s;
// Held packs take memory, which a late share of the older version may be waiting for.
constexpr Millis longest_hold = 30s;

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

void upload(Resources& node, Drains& drains, client::SegmentReader& reader, const Pack& pack,
            std::stop_source& hold, const archive::Patience& patience) {
  const std::string name = object_name(pack.front().id.pack);
  if (node.archive->size_of(name, patience) == size_of(pack)) return;

  // Reading a little ahead hides the round trips without bursting into a checkpoint's bandwidth.
  constexpr std::size_t ahead_bytes = commit::small_drain_bytes;
  const bool large = size_of(pack) > ahead_bytes;
  std::unique_lock gathering = large ? std::unique_lock(drains.gathering) : std::unique_lock<std::mutex>();
  check_stop(patience.stop);
  std::vector<Buffer> parts;
  std::deque<client::SegmentReader::Pending> pending;
  auto next = pack.begin();
  for (const format::SegmentRef& segment : pack) {
    for (; next != pack.end() && next->id.offset <= segment.id.offset + ahead_bytes; ++next) {
      pending.push_back(reader.start({*next, 0, next->length}, background_read));
    }
    parts.push_back(reader.finish(std::move(pending.front())));
    pending.pop_front();
  }
  gathering = {};
  if (sleep_for(longest_hold, hold.get_token())) hold.request_stop();
  check_stop(patience.stop);
  node.archive->put(name, parts, patience);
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
  std::vector<Background::Job> jobs;
  jobs.reserve(packs.size());
  for (const Pack& pack : packs)
    jobs.push_back(
        {size_of(pack), [&] { upload(node, drains, reader, pack, hold, {archive_patience, stop}); }});
  (small ? drains.small : drains.large).run_all(jobs, stop);
}

}  // namespace cairn::node
