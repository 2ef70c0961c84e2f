// Moves a persisted version out of the buffer, or back in.
#include "client/tiers/census.hpp"
#include "client/tiers/tiers.hpp"
#include "client/tiers/walk.hpp"

namespace cairn::client {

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

void stage(Context& context, const commit::Record& record) {
  context.session.require_cluster("staging");
  Census census(context);
  if (!record.base && census.holds_all_of(record.txn)) return;
  Owners owners(context);
  const auto start = [&](const format::SegmentRef& segment) -> Finish {
    const TxnId owner = segment.id.pack.txn;
    if (owners.find(owner) && (census.holds_all_of(owner) || (record.base && owners.unpersisted(owner))))
      return [] {};
    return [&, staged = ask_owner<protocol::StageSegment>(context, segment)] {
      const Status status = staged();
      if (status.ok()) return;
      if (status.code == Errc::not_found) check_not_pruned(context, record);
      fail(status.code == Errc::not_found ? Errc::corrupt : status.code, "{} cannot be staged: {}",
           commit::name_of(record), status.message);
    };
  };
  // Each node's own window sets the pace, so it only needs enough orders never to run out.
  constexpr std::uint32_t orders_per_node = 128;
  for_segments(context, record, start, orders_per_node);
}

}  // namespace cairn::client
