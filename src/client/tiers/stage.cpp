// Moves a persisted version out of the buffer, or back in.
#include <set>
#include <thread>

#include "client/tiers/census.hpp"
#include "client/tiers/tiers.hpp"
#include "client/tiers/walk.hpp"

namespace cairn::client {
namespace {

// Each node's own window sets the pace, so it only needs enough orders never to run out.
constexpr std::uint32_t orders_per_node = 128;
constexpr int most_crowded_passes = 3;

/// For each segment that had to be fetched, the node that fetched it and a hash of it.
using Fetches = std::vector<std::pair<NodeId, std::uint64_t>>;

Fetches stage_lacking(Context& context, const commit::Record& record) {
  Census census(context);
  if (!record.base && census.holds_all_of(record.txn)) return {};
  Owners owners(context);
  Fetches fetched;
  const auto start = [&](const format::SegmentRef& segment) -> Finish {
    const TxnId owner = segment.id.pack.txn;
    if (owners.find(owner) && (census.holds_all_of(owner) || (record.base && owners.unpersisted(owner))))
      return [] {};
    const auto node = std::make_shared<NodeId>();
    return [&, segment, node, staged = call_owner<protocol::StageSegment>(context, segment, node)] {
      Result<bool> lacked = staged();
      if (lacked.ok() && lacked.value()) fetched.emplace_back(*node, hash_of(segment.id));
      if (lacked.ok()) return;
      const Status status = lacked.failure();
      if (status.code == Errc::not_found) check_not_pruned(context, record);
      if (status.code == Errc::not_found && owners.unpersisted(segment.id.pack.txn)) {
        // The archive need not have it yet. Only a read tells shards that are gone from disks that fail.
        SegmentReader(context.session, context.patience())
            .read({segment, 0, segment.length}, {Priority::background});
        return;
      }
      fail(status.code == Errc::not_found ? Errc::corrupt : status.code, "{} cannot be staged: {}",
           commit::name_of(record), status.message);
    };
  };
  for_segments(context, record, start, orders_per_node);
  return fetched;
}

// Nodes let no staged copy wait for a slow eviction, so the order does.
Fetches stage_once_there_is_room(Context& context, const commit::Record& record) {
  const auto reads_back = [&] { return context.ask(commit::query::Health{}).health.reads_back; };
  for (int spare_tries = 1;; --spare_tries) {
    auto fetched = attempt([&] { return stage_lacking(context, record); });
    if (fetched.code() != Errc::buffer_full) return fetched.value();
    // The nodes take a moment to hear of a read's start, or of its end.
    while (std::this_thread::sleep_for(500ms), reads_back()) spare_tries = 3;
    if (spare_tries == 0) raise(fetched.failure());
  }
}

/// Of the nodes that answer.
std::map<NodeId, BootId> boots_of(Context& context, const commit::Record& record) {
  std::map<NodeId, BootId> boots;
  const protocol::FindShards question{{{record.root.segment.id, format::staged_copy}}};
  auto replies = context.session.links.ask_all(question, {2s});
  for (NodeId node = 0; node < replies.size(); ++node) {
    if (replies[node].ok()) boots[node] = replies[node].value().boot;
  }
  return boots;
}

}  // namespace

void evict(Context& context, const commit::Record& record) {
  context.session.require_cluster("evicting");
  demand_persisted(context, record);
  // A node that is down keeps its shards, which it may evict like any others.
  Links& links = context.session.links;
  for (Retry retry(context.patience());;) {
    const auto results =
        links.ask_all(protocol::Evict{record.txn}, {context.options.timeout, retry.silence()});
    NodeId node = 0;
    while (node < results.size() && (results[node].ok() || !links.map()->up(node))) ++node;
    if (node == results.size()) return;
    retry.again(results[node].failure());
    context.ask(commit::query::ByTxn{record.txn});
  }
}

// A new copy can push out another part of the same version, so it ends only with a pass that fetches nothing.
void stage(Context& context, const commit::Record& record) {
  context.session.require_cluster("staging");
  // A node that goes or comes gives segments new owners, which fetch them anew. Only a node that fetches one
  // twice with no restart between, which may have cost it its disk, has pushed it out.
  std::set<std::tuple<NodeId, std::uint64_t, BootId, BootId>> earlier;
  int crowded_passes = 0;
  for (std::size_t before = stage_once_there_is_room(context, record).size(); before > 0;) {
    auto at_start = boots_of(context, record);
    const Fetches fetched = stage_once_there_is_room(context, record);
    auto at_end = boots_of(context, record);
    const std::size_t if_all_are_new = earlier.size() + fetched.size();
    for (const auto& [node, segment] : fetched) earlier.emplace(node, segment, at_start[node], at_end[node]);
    if (earlier.size() < if_all_are_new) ++crowded_passes;
    if (fetched.size() >= std::exchange(before, fetched.size()) && crowded_passes >= most_crowded_passes) {
      fail(Errc::buffer_full,
           "{} cannot be staged: it does not fit in the buffer beside the unpersisted data",
           commit::name_of(record));
    }
  }
}

}  // namespace cairn::client
