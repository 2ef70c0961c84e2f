#include "commit/drain/drain_lanes.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_draining = 4;
// Runs that drain side by side all end late, so few of like size do.
constexpr std::size_t most_like_runs = 4;
constexpr std::size_t most_small_draining = 8;
// Well within the time after which a node ends a hold by itself.
constexpr Millis time_to_gather = 10s;
constexpr Millis time_to_start = 1s;
// The nodes' reports are about this old when the next version's first bytes leave. Any more would slow the
// last packs of the one before, which have few uploads, for many times as long. See journal/full-archive.md.
constexpr Millis handover = 200ms;

}  // namespace

// With two nodes down, those that fail may all be unreadable, which takes each of them many seconds to show.
LanePass::LanePass(const DrainMeter& meter, SentBeside sent_beside, std::size_t started,
                   std::size_t nodes_down)
    : meter_(meter),
      sent_beside_(std::move(sent_beside)),
      tries_more_(started >= most_draining && nodes_down > 1),
      small_{most_small_draining} {}

LanePass::Lane& LanePass::lane_of(const Version& version) {
  return version.is_small() ? small_ : lanes_.try_emplace(version.run, Lane{most_draining}).first->second;
}

bool LanePass::leads(const Version& version) {
  return !version.is_small() && lane_of(version).places == most_draining;
}

// One does not wait for those of over twice its size, and so many runs of one user hold up only that user's
// others.
bool LanePass::may_lead(const Version& version) const {
  std::size_t runs = 0;
  std::set<Ledger::Run::User> users;
  for (const Version& other : leading_) {
    if (other.bytes / 2 > version.bytes) continue;
    ++runs;
    users.insert(other.user);
  }
  return (users.contains(version.user) ? runs : users.size()) < most_like_runs;
}

LanePass::Turn LanePass::turn_of(const Version& version, bool started) {
  Lane& lane = lane_of(version);
  // A run or a user with many small versions must not keep the others out of that lane.
  const auto is_new = [&](auto& seen, const auto& one) {
    return version.is_small() && seen.size() < most_small_draining && seen.insert(one).second;
  };
  const bool new_run = is_new(small_runs_, version.run);
  const bool new_user = is_new(small_users_, version.user);
  if (!started) {
    if (failing_[version.run] >= most_small_draining) return Turn::waits;
    lane.open &= lane.places > 0 && (!leads(version) || may_lead(version));
    if (!lane.open && !new_run && !new_user) return Turn::waits;
  }
  return lane.holds ? Turn::held : Turn::uploads;
}

void LanePass::occupy(const Version& version, const Uploads& uploads) {
  Lane& lane = lane_of(version);
  const bool counts = !uploads.fails || !tries_more_;
  if (counts && uploads.keeps_failing) ++failing_[version.run];
  if (counts && !uploads.keeps_failing && leads(version)) leading_.push_back(version);
  if (counts && lane.places > 0 && !(uploads.keeps_failing && version.is_small())) --lane.places;
  if (version.is_small()) return;
  lane.bytes += version.bytes;
  const std::uint64_t bytes = lane.bytes + sent_beside_(version.run, lane.bytes);
  const Millis left = meter_.pace().time_for(bytes).value_or(Millis::max());
  const bool needs_link = !uploads.fails && left > handover && meter_.link_is_full();
  const bool near_end = meter_.nearly_sent(bytes) || left <= handover + time_to_start;
  const bool ending =
      (uploads.mostly_done || (uploads.all_started && near_end)) && !(needs_link && left > time_to_gather);
  lane.open &= !uploads.held && (uploads.fails || ending);
  lane.holds |= needs_link;
}

}  // namespace cairn::commit
