// A run's versions are persisted in ID order, except that one which the buffer cannot give lets later ones
// pass. The log then keeps its place.
#pragma once

#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

/// Those of the `unreadable` and their unpersisted heirs that may be passed. They are few enough for an
/// entry.
std::set<TxnId> giving_way(const Ledger& ledger, const std::set<TxnId>& unreadable);

/// See LogPayload::places. `logged` are the entry's records.
std::vector<Record> places_to_keep(const Ledger& ledger, const std::vector<Record>& logged);

}  // namespace cairn::commit
