// Sends chosen versions to the archive ahead of older ones: for `persist --first`, and when a job's time is
// short.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

/// A run's choice stands until that version is persisted, or else quick commits would let none arrive. It is
/// made anew if it is the `last`.
void send_restart_points_first(CoordinatorState& state, bool last);

/// The unpersisted versions that wait for one that goes first, as it needs none of them: the older ones of
/// its run, or all if the buffer has `one_user`. None waits for an `unreadable` one. The log can keep their
/// places.
std::set<TxnId> deferred_for_firsts(const Ledger& ledger, const std::set<TxnId>& unreadable, bool one_user);

}  // namespace cairn::commit
