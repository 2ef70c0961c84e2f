#include "client/tiers/census.hpp"

#include "client/read/open_index.hpp"
#include "format/entry.hpp"

namespace cairn::client {

const commit::Record& Owners::of(TxnId txn) {
  if (!records_.contains(txn)) {
    const std::vector<commit::Record> found = context_.ask(commit::query::ByTxn{txn}).records;
    if (found.empty()) fail(Errc::lost, "this version was lost, and the store has since been recovered");
    note(found.front());
  }
  return records_.at(txn);
}

Census::Census(Context& context) : context_(context) {
  for (auto& node : context.session.links.ask_all(protocol::ListHeld{}, {2s})) {
    all_answered_ &= node.ok() || node.code() == Errc::not_found;
    if (!node.ok()) continue;
    for (const protocol::Held& held : node.value()) {
      protocol::Held& sum = sums_[held.txn];
      sum.shard_bytes += held.shard_bytes;
      sum.staged_bytes += held.staged_bytes;
      sum.trimmed |= held.trimmed;
    }
  }
}

bool Census::holds_all_of(TxnId txn) {
  const commit::Record& record = owners_.of(txn);
  const protocol::Held& sum = sums_[txn];
  const std::uint64_t whole = record.totals.stored_bytes;
  // Nothing evicts an unpersisted version, so a silent node is taken to have its shards still.
  return (!sum.trimmed && sum.shard_bytes >= whole) || sum.staged_bytes >= whole ||
         (record.state == State::committed && !all_answered_);
}

bool Census::buffered(const commit::Record& record) {
  owners_.note(record);
  if (!record.readable() || !holds_all_of(record.txn)) return false;
  if (!record.base) return true;

  // A listing must not wait long for an index that is being evicted or pruned.
  std::map<TxnId, std::uint64_t> borrowed;
  const auto read = attempt([&] {
    SegmentReader reader(context_.session, {2s});
    format::visit_borrowed(
        open_index(reader, record.root, &context_.pages),
        [&](const format::SegmentRef& segment) { borrowed[segment.id.pack.txn] += segment.length; });
  });
  return read.ok() && std::ranges::all_of(borrowed, [this](const auto& need) {
           return sums_[need.first].staged_bytes >= need.second || holds_all_of(need.first);
         });
}

}  // namespace cairn::client
