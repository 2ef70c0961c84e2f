// Versions with the lab's numbers of segments, packs and records, and next to none of its bytes.
#include "client/context/context.hpp"
#include "client/segments/placement.hpp"
#include "client/segments/shard_sender.hpp"
#include "client/write/key_list.hpp"
#include "commands.hpp"
#include "format/frame.hpp"
#include "format/parity.hpp"
#include "format/shard.hpp"
#include "probes.hpp"

namespace cairn::scale {
namespace {

using client::Home;
using client::Standing;

constexpr Millis patience = std::chrono::minutes(30);
constexpr std::uint32_t segments_per_pack = 4;
constexpr unsigned ranks_at_once = 8;
constexpr unsigned readers_at_once = 32;
constexpr std::uint64_t segments_in_flight = 64;

// A block's bytes are its key.
std::string key_of(std::uint32_t rank, std::uint64_t number) { return fmt::format("{}/{}", rank, number); }

std::uint64_t segments_per_rank(const ShardsOptions& options) {
  return divide_up(options.segments, options.ranks);
}

// The library's writer fills each segment, so this one goes below it.
void write_rank(client::Context& context, Home::Seat& seat, std::uint32_t rank, std::uint64_t segments) {
  const commit::Verdict admitted = seat.admission(patience);
  client::Links& links = context.session.links;
  const auto sender = std::make_shared<client::ShardSender>(
      links, client::ShardSender::Limits{patience, patience}, seat.gauge(), nullptr);
  client::Placer placer(*links.map(), [](NodeId) { return false; }, rank);
  format::FrameEncoder encoder;
  client::KeyList list;
  commit::Receipt receipt;
  format::SegmentId id{{admitted.txn, rank, admitted.nonce}};
  for (std::uint64_t number = 0; number < segments; ++number) {
    if (number % segments_per_pack == 0) ++id.pack.number, id.offset = 0;
    const std::string key = key_of(rank, number);
    const Buffer bytes =
        Buffer::allocate(key.size() + format::frame_overhead_bytes + format::cut_padding_bytes);
    const std::uint32_t length =
        encoder.encode(bytes_of(key), {}, format::Effort::none, format::frame_seed(id, 0), bytes.span());
    const format::SegmentRef segment{id, length, placer.place(*links.map(), id, length).value()};
    std::vector<format::ShardRecord> records;
    for (const Buffer& shard : format::cut(segment, bytes))
      records.push_back(client::shard_record(segment, records.size(), shard));
    sender->send(segment, std::move(records), nullptr);
    list.extend(list.add_block(key, {}), list.add_frame(0, length), 0, key.size());
    list.add_segment(segment);
    receipt.totals += {key.size(),
                       length,
                       format::footprint_of(segment),
                       1,
                       format::shard_sum_of(segment),
                       format::hash_of(format::ShardId{id, format::staged_copy})};
    id.offset += length;
    // A node refuses a client that has too many calls under way.
    if (number % segments_in_flight == segments_in_flight - 1) sender->finish({});
  }
  const client::SortedKeys keys = list.sort(rank, seat.party());
  receipt.index_entries = keys.entries;
  receipt.holdings = sender->finish({});
  seat.update([&](commit::Writing& writing, const Standing&) {
    writing.spent = writing.wanted = receipt.totals.footprint;
    writing.receipt = receipt;
    return true;
  });
  const protocol::PutKeys message{seat.party(), 0, static_cast<std::uint32_t>(keys.chunks.size()),
                                  keys.chunks};
  links.start(seat.standing().home, client::Lane::bulk_write, message, {patience, patience}).get().value();
}

}  // namespace

void write_shards(const std::filesystem::path& cluster, const ShardsOptions& options) {
  client::Context context(load_client_config(cluster / "client.toml"), {.timeout = patience});
  std::vector<std::optional<Home::Seat>> seats(options.ranks);
  ParallelFor(ranks_at_once).for_each(options.ranks, [&](std::size_t number, unsigned) {
    const auto rank = static_cast<std::uint32_t>(number);
    commit::Report report{.run = "shards", .job = "job"};
    report.writing = {1, 0, rank, options.ranks, {.deadline = patience}};
    write_rank(context, seats[rank].emplace(context.home, std::move(report)), rank,
               segments_per_rank(options));
  });
  const auto over = [](const Standing& now) { return now.decided() || now.moves > 0; };
  const Standing standing = seats.front()->wait(over, {patience});
  if (!standing.decided()) fail(Errc::unavailable, "the ranks' home failed, and their keys with it");
  if (!standing.verdict->ending.ok()) raise(standing.verdict->ending);
}

void check_shards(const std::filesystem::path& cluster, const ShardsOptions& options) {
  const Version version = connect_to(cluster).run("shards").open(1);
  const std::uint64_t segments = segments_per_rank(options);
  ParallelFor(readers_at_once).for_each(options.ranks, [&](std::size_t rank, unsigned) {
    for (std::uint64_t read = 0; read < (options.all ? segments : 1); ++read) {
      const std::string key = key_of(rank, (mix(rank) % segments + read) % segments);
      if (text_of(version.get(key)) != key) fail(Errc::corrupt, "the block {} has wrong bytes", key);
    }
  });
}

void write_records(const std::filesystem::path& cluster, std::uint64_t versions) {
  const Run run = connect_to(cluster).run("records");
  const WriteOptions options{.attributes = {{"a", std::string(limits::attribute_bytes - 1, 'x')}}};
  std::deque<Commit> commits;
  for (VersionId version = 1; version <= versions; ++version) {
    auto tx = run.begin(version, {}, options);
    tx.put("data", std::to_string(version));
    commits.push_back(tx.commit_async());
    for (; commits.size() > (version == versions ? 0 : ranks_at_once); commits.pop_front())
      commits.front().wait();
  }
}

}  // namespace cairn::scale
