// The ID of a meeting in which a job went back is the ticket of the try that follows. No version may mix two.
#pragma once

#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

/// The ticket that a rank's process presents, or else the latest of its job, or else 0. A job may save with
/// another attempt or rank count than it met with.
MeetingId ticket_of(const Ledger& ledger, const std::string& run, const std::string& job,
                    MeetingId presented);
/// Whether the version was begun before its job got that ticket, so that it belongs to an earlier try.
bool begun_before(const Ledger& ledger, const Record& version, MeetingId ticket);

}  // namespace cairn::commit
