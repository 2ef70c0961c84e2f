#include "commit/versions/tickets.hpp"

namespace cairn::commit {

MeetingId ticket_of(const Ledger& ledger, const std::string& run, const std::string& job,
                    std::uint32_t attempt, std::uint32_t ranks, MeetingId presented) {
  if (presented != 0) return presented;
  const auto& meetings = ledger.run(run).meetings;
  const auto latest = meetings.find({job, attempt, ranks, true});
  return latest == meetings.end() ? 0 : latest->second.id;
}

bool begun_before(const Ledger& ledger, const Record& version, MeetingId ticket) {
  const auto& meetings = ledger.run(version.run).meetings;
  for (auto next = meetings.lower_bound({version.job});
       next != meetings.end() && next->first.job == version.job; ++next) {
    if (next->second.id == ticket) return version.order <= next->second.order;
  }
  return false;
}

}  // namespace cairn::commit
