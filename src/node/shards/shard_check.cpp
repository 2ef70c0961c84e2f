#include "node/shards/shard_check.hpp"

#include <spdlog/spdlog.h>

#include "client/cluster/verify_protocol.hpp"
#include "client/segments/open_index.hpp"
#include "client/segments/shard_search.hpp"
#include "client/segments/shard_sender.hpp"
#include "format/entry.hpp"
#include "format/frame.hpp"
#include "format/parity.hpp"
#include "node/common/peer_protocol.hpp"
#include "node/common/staged_copies.hpp"

namespace cairn::node {
namespace {

using namespace protocol;

// Anyone who may read can ask for a check, and a false length or placement would make right shards look
// wrong.
bool in_segment_table(Resources& node, const VerifyShards& request) {
  const format::SegmentRef& segment = request.segment;
  const client::Patience patience{request.patience, node.stop()};
  const auto records = node.session.ask(commit::query::ByTxn{segment.id.pack.txn}, patience).records;
  if (records.empty() || !records.front().readable()) return false;
  client::SegmentReader reader(node.session, patience);
  return client::open_index(reader, records.front().root, nullptr).find(format::segment_key(segment.id)) ==
         serial::encode(segment);
}

bool decodes(const format::SegmentRef& segment, const std::vector<Buffer>& shards) {
  std::string frames;
  for (const Buffer& shard : shards) frames += text_of(shard).substr(0, segment.length - frames.size());
  return attempt([&] { format::check_decoding(bytes_of(frames)); }).code() != Errc::corrupt;
}

ShardCounts verify_shards(Resources& node, const VerifyShards& order) {
  client::Links& links = node.links();
  const format::SegmentRef& segment = order.segment;
  if (!segment.valid()) fail(Errc::invalid, "the segment is not a possible one");
  const auto map = links.map();
  if (map->groups.empty()) fail(Errc::unavailable, "this node does not yet know where shards are");
  const std::uint32_t length = segment.shard_bytes();
  std::map<std::uint32_t, client::ShardSearch> searches;
  for (std::uint32_t index = 0; index < segment.placement.shards(); ++index) {
    const ReadShard request{segment.shard(index), 0, length, Priority::background, true};
    searches[index] = client::pull_shard(links, map, segment, request, {});
  }
  ShardCounts counts;
  std::vector<Buffer> held(segment.placement.shards());
  for (auto& [index, search] : searches) {
    Result<Buffer> shard = search.finish();
    if (!shard.ok() && map->holders(segment, index).empty()) continue;
    ++(shard.ok() ? counts.good : shard.code() == Errc::corrupt ? counts.bad : counts.missing);
    if (shard.code() == Errc::unavailable) counts.doubt = shard.failure();
    if (shard.ok()) held[index] = std::move(shard.value());
  }
  if (counts.good < segment.placement.data_shards()) return counts;

  const std::vector<Buffer> right = format::correct(segment, held);
  // Too many are wrong to tell which, or their writer was.
  if (right.empty() || !decodes(segment, right))
    return {.bad = counts.bad + counts.good, .missing = counts.missing, .doubt = counts.doubt};
  for (std::uint32_t index = 0; index < held.size(); ++index) {
    if (held[index].empty() || text_of(held[index]) == text_of(right[index])) continue;
    --counts.good;
    ++counts.bad;
    if (!in_segment_table(node, order)) continue;
    const NodeId holder = searches.at(index).trail->holder;
    const Result<Done> replaced = links
                                      .start(holder, client::Lane::bulk_write, ReplaceShard{}, {},
                                             client::shard_record(segment, index, right[index]))
                                      .get();
    spdlog::warn("node {} held a wrong shard {} of a segment in {}: {}", holder, index,
                 object_name(segment.id.pack), replaced.ok() ? "it is replaced" : replaced.failure().message);
  }
  return counts;
}

ShardCounts verify_with_copies(Resources& node, const VerifyShards& order) {
  ShardCounts counts = verify_shards(node, order);
  const format::SegmentRef& segment = order.segment;
  for (const NodeId holder : holders_of_copy(node, segment.id)) {
    const auto copy = attempt([&] { return read_copy(node, holder, {segment, 0, segment.length}, true); });
    if (copy.code() == Errc::corrupt) ++counts.bad;
    if (copy.code() == Errc::unavailable) raise(copy.failure());
  }
  return counts;
}

}  // namespace

void serve_shard_checks(Resources& node, Pool& pool, net::Router& router) {
  serve_on<VerifyShards>(pool, router,
                         [&node](const VerifyShards& request) { return verify_with_copies(node, request); });
}

}  // namespace cairn::node
