// The catalog keeps what a recovery has done until a `recover` has reported it, since the command that did it
// may have been cut short.
#pragma once

#include "commit/ledger/ledger.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::commit {

void note_unreported(Ledger& ledger, const std::vector<Record>& given_up);
/// The same for commits of which a founding has only heard.
void note_unreported_gone(Ledger& ledger, const std::vector<const Record*>& gone);
void note_reported(Ledger& ledger);
void describe_recovery(const Ledger& ledger, bool with_losses, LogHealth& health);

}  // namespace cairn::commit
