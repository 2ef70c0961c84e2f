// The catalog keeps what a recovery has done until a `recover` has reported it, since the command that did it
// may have been cut short.
#pragma once

#include "commit/ledger/ledger.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::commit {

void note_unreported(Ledger& ledger, const std::vector<Record>& given_up);
void note_reported(Ledger& ledger);
void describe_recovery(const Ledger& ledger, bool with_losses, LogHealth& health);

}  // namespace cairn::commit
