// The versions that inherit from one, directly or not.
#pragma once

#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

/// Each comes before those that inherit from it. The heirs of the `last` are left out.
std::vector<TxnId> with_heirs(const Ledger& ledger, const Record& base, const std::set<TxnId>& last = {});
/// The versions that have outlived a lost one, and may still borrow from it: committed, persisted or pruned.
std::vector<const Record*> outliving(const Ledger& ledger, const Record& lost);
/// Whether the archive's log has its loss and the ends of all its heirs, so that no recovery brings one back.
bool lost_for_good(const Ledger& ledger, const Record& record);

}  // namespace cairn::commit
