#include "node/drain.hpp"

#include "archive/log.hpp"
#include "base/trial.hpp"
#include "client/shard_sender.hpp"

namespace cairn::node {
namespace {

constexpr Millis archive_patience = 10s;

using Pack = std::span<const format::SegmentRef>;

std::uint64_t size_of(Pack pack) {
  std::uint64_t size = 0;
  for (const format::SegmentRef& segment : pack) {
    if (segment.id.offset != size)
      fail(Errc::corrupt, "the segment table has a gap in {}", object_name(segment.id.pack));
    size += segment.length;
  }
  return size;
}

void upload(Resources& node, Drains& drains, client::SegmentReader& reader, Pack pack,
            const archive::Patience& patience) {
  const std::string name = object_name(pack.front().id.pack);
  // The early upload and the one after the commit may meet.
  static std::array<std::mutex, 1024> uploading;
  const std::lock_guard alone(uploading[format::hash_of(pack.front().id.pack) % uploading.size()]);
  if (node.archive->size_of(name, patience) == size_of(pack)) return;

  // Reading a little ahead hides the round trips without bursting into a checkpoint's bandwidth.
  constexpr std::size_t ahead_bytes = 4 * MiB;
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
  node.archive->put(name, parts, patience);
}

// Uploads the data shards that this node holds, each with its header, and a parity shard where a node with
// data is down. No reader knows this layout: it is here only to be timed.
void upload_own_shards(Resources& node, const std::vector<format::SegmentRef>& segments,
                       const archive::Patience& patience) {
  const auto map = node.links().map();
  std::vector<Buffer> parts;
  std::size_t bytes = 0;
  std::size_t objects = 0;
  const auto flush = [&] {
    const std::uint64_t txn = number_of(segments.front().id.pack.txn);
    if (bytes > 0)
      node.archive->put(fmt::format("shards/{:016x}/{}-{}-{}", txn, node.self, map->stamp.serial, objects++),
                        parts, patience);
    parts.clear();
    bytes = 0;
  };
  for (const format::SegmentRef& segment : segments) {
    std::uint32_t covered = 0;
    for (std::uint8_t index = 0;
         index < segment.placement.shards() && covered < segment.placement.data_shards(); ++index) {
      const NodeId holder = map->holders(segment, index).front();
      covered += map->up(holder) ? 1 : 0;
      if (holder != node.self || !node.store.holds({segment.id, index})) continue;
      std::promise<Result<Buffer>> read;
      node.store.read({segment.id, index}, 0, segment.shard_bytes(), true, Priority::background,
                      [&read](Result<Buffer> shard) { read.set_value(std::move(shard)); });
      std::ranges::move(client::shard_record({segment.id, index}, read.get_future().get().value()),
                        std::back_inserter(parts));
      bytes += segment.shard_bytes();
    }
    if (bytes >= 32 * MiB) flush();
  }
  flush();
}

}  // namespace

void drain(Resources& node, Drains& drains, const commit::Portion& portion, const std::stop_token& stop) {
  client::SegmentReader reader(node.session, {background_patience, stop});
  if (on_trial("own-shards"))
    return upload_own_shards(node, segments_of({portion.root}, reader), {archive_patience, stop});
  const std::vector<format::SegmentRef> segments = segments_of(portion, reader);
  std::vector<Background::Job> jobs;
  for (auto first = segments.begin(); first != segments.end();) {
    const auto end = std::find_if(first, segments.end(),
                                  [&](const auto& other) { return other.id.pack != first->id.pack; });
    const Pack pack(std::exchange(first, end), end);
    jobs.push_back(
        {size_of(pack), [&, pack] { upload(node, drains, reader, pack, {archive_patience, stop}); }});
  }
  drains.background.run_all(jobs, stop);
}

void drain_pack(Resources& node, Drains& drains, const std::vector<format::SegmentRef>& pack) {
  client::SegmentReader reader(node.session, {background_patience, node.stop()});
  drains.background.run_all(
      {{size_of(pack), [&] { upload(node, drains, reader, pack, {archive_patience, node.stop()}); }}},
      node.stop());
}

commit::TaskResult publish(archive::Archive& archive, const commit::PublishTask& task,
                           const std::stop_token& stop) {
  const archive::Patience patience{archive_patience, stop};
  const archive::LogEntry own{task.incarnation, commit::encode_stored(task.payload)};
  commit::TaskResult result{.position = task.position};
  for (;; ++result.position) {
    const std::optional<archive::LogEntry> there =
        task.payload.records.empty() ? archive::read_log(archive, result.position, patience)
                                     : archive::append_log(archive, result.position, own, patience);
    if (!there) return result;
    if (*there == own) return ++result.position, result;
    // An entry of our own founding is an earlier try, by this coordinator or one before it.
    commit::LogPayload payload = commit::parse_log_payload(there->payload);
    result.superseded = payload.founding != task.payload.founding;
    if (result.superseded) return result;
    std::ranges::move(payload.records, std::back_inserter(result.met));
  }
}

}  // namespace cairn::node
