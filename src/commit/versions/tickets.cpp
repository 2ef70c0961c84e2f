#include "commit/versions/tickets.hpp"

#include <ranges>

namespace cairn::commit {
namespace {

auto meetings_of(const Ledger& ledger, const std::string& run, const std::string& job) {
  const auto& meetings = ledger.run(run).meetings;
  return std::ranges::subrange(meetings.lower_bound({job}),
                               meetings.upper_bound({job, UINT32_MAX, UINT32_MAX, true})) |
         std::views::values;
}

}  // namespace

MeetingId ticket_of(const Ledger& ledger, const std::string& run, const std::string& job,
                    MeetingId presented) {
  if (presented != 0) return presented;
  const auto age = [](const MeetingRecord& meeting) { return std::pair(meeting.order, meeting.date); };
  const MeetingRecord* latest = nullptr;
  for (const MeetingRecord& meeting : meetings_of(ledger, run, job)) {
    if (meeting.key.goes_back && (latest == nullptr || age(meeting) >= age(*latest))) latest = &meeting;
  }
  return latest == nullptr ? 0 : latest->id;
}

bool begun_before(const Ledger& ledger, const Record& version, MeetingId ticket) {
  for (const MeetingRecord& meeting : meetings_of(ledger, version.run, version.job)) {
    if (meeting.id == ticket) return version.order <= meeting.order;
  }
  return false;
}

}  // namespace cairn::commit
