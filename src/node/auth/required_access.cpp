#include "node/auth/required_access.hpp"

#include "client/cluster/credential_protocol.hpp"
#include "client/cluster/protocol.hpp"
#include "client/cluster/verify_protocol.hpp"
#include "commit/protocol/queries.hpp"
#include "format/shard.hpp"
#include "net/rpc.hpp"

namespace cairn::node {
namespace {

using namespace protocol;
using commit::Access;

constexpr std::uint16_t first_node_type = 100;

TxnId txn_in(const ReadShard& request) { return request.id.segment.pack.txn; }
TxnId txn_in(const ReadCommon& request) { return txn_in(request.read); }
TxnId txn_in(const ReadArchived& request) { return request.range.segment.id.pack.txn; }
TxnId txn_in(const ReadParts& request) { return txn_in(request.frames); }
TxnId txn_in(const ReadShared& request) { return request.range.segment.id.pack.txn; }
TxnId txn_in(const VerifyArchived& request) { return request.segment.id.pack.txn; }
TxnId txn_in(const VerifyLog& request) { return request.segment.id.pack.txn; }
TxnId txn_in(const VerifyShards& request) { return request.segment.id.pack.txn; }
TxnId txn_in(const StageSegment& request) { return request.segment.id.pack.txn; }
TxnId txn_in(const Evict& request) { return request.txn; }
TxnId txn_in(const FindEntries& request) {
  const auto txn = [](const FindEntries::Leaf& leaf) { return leaf.page.segment.id.pack.txn; };
  if (request.leaves.empty() ||
      std::ranges::adjacent_find(request.leaves, std::not_equal_to(), txn) != request.leaves.end())
    fail(Errc::invalid, "the leaves to look in must be of one transaction");
  return txn(request.leaves.front());
}
TxnId txn_in(const FindShards& request) {
  const auto txn = [](const format::ShardId& id) { return id.segment.pack.txn; };
  if (request.shards.empty() ||
      std::ranges::adjacent_find(request.shards, std::not_equal_to(), txn) != request.shards.end())
    fail(Errc::invalid, "the shards to find must be of one transaction");
  return txn(request.shards.front());
}

template <class Request>
TxnId txn_of(const net::Incoming& message) {
  return txn_in(net::parse<Request>(message));
}

TxnId txn_of_shard(const net::Incoming& message) {
  const format::ShardId id = format::read_shard_header(message.body).id;
  if (id.index == format::staged_copy) fail(Errc::refused, "only a node may stage a segment's bytes");
  const auto request = net::parse<PutShard>(message);
  if (request.repairs || request.priority != Priority::checkpoint ||
      id.segment.pack.rank == format::index_rank)
    fail(Errc::refused, "only a node may use the room that is kept for repairs and indexes");
  return id.segment.pack.txn;
}

}  // namespace

RequiredAccess demand_of(std::uint16_t type) {
  if (type >= first_node_type || type == commit::Batch::type)
    fail(Errc::refused, "only a node may send a message of type {}", type);
  switch (type) {
    case ReadShard::type:
      return {Access::read, txn_of<ReadShard>};
    case ReadCommon::type:
      return {Access::read, txn_of<ReadCommon>};
    case ReadArchived::type:
      return {Access::read, txn_of<ReadArchived>};
    case ReadParts::type:
      return {Access::read, txn_of<ReadParts>};
    case FindEntries::type:
      return {Access::read, txn_of<FindEntries>};
    case ReadShared::type:
      return {Access::read, txn_of<ReadShared>};
    case VerifyArchived::type:
      return {Access::read, txn_of<VerifyArchived>};
    case VerifyLog::type:
      return {Access::read, txn_of<VerifyLog>};
    case VerifyShards::type:
      return {Access::read, txn_of<VerifyShards>};
    case StageSegment::type:
      return {Access::read, txn_of<StageSegment>};
    case FindShards::type:
      return {Access::read, txn_of<FindShards>};
    case PutShard::type:
      return {Access::write, txn_of_shard};
    case Evict::type:
      return {Access::write, txn_of<Evict>};
    case GetStatus::type:
    case GetMap::type:
    case InTouch::type:
    case GetAuthority::type:
    // The coordinator judges these two.
    case commit::Ask::type:
    case commit::ReportNotice::type:
      return {.access = Access::read, .confirmed = false};
    case ListHeld::type:  // Its answer is filtered.
      return {Access::read};
    case PutKeys::type:
      return {Access::write};
    default:
      return {};
  }
}

}  // namespace cairn::node
