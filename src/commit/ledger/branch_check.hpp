// Keeps a run to one history. A save that has a step and takes its ID from the store must continue the run's
// restart point: its job has written or read that version, and its step does not go back.
#pragma once

#include "commit/ledger/ledger.hpp"
#include "commit/protocol/messages.hpp"

namespace cairn::commit {

/// Whether the record is of the job that reports.
bool saved_by(const Record& record, const Report& report);
/// The version that a job has last restored, or restarted from.
std::optional<Source> last_restored(const Ledger::Run& run, const std::string& job,
                                    const std::string& origin);

/// Why the report's save would begin a second history, if it would. A report with no NextStep passes.
Status check_history(const Ledger& ledger, const Report& report);
/// The same for an open version that is next to commit, if another job's has committed since it opened.
Status check_history_again(const Ledger& ledger, const Record& version, const Report& report);

/// Records that a job has read a version. One below the restart point counts only if the job restores it.
void note_start(Ledger& ledger, const std::string& run, const Start& start, bool restores);

}  // namespace cairn::commit
