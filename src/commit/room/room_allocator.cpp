#include "commit/room/room_allocator.hpp"

#include "commit/protocol/timing.hpp"

namespace cairn::commit {
namespace {

void observe(OpenVersion& version, Millis now) {
  const bool grows = std::exchange(version.room_seen, version.room()) < version.room();
  const bool steady = version.grew_within(timing::lead_life, now);
  if (version.blocked || (steady ? version.ranks.any_queued() : grows)) version.pressed = now;
  if (grows) version.grew = now;
}

// Room that was kept for a version whose program sets the pace would lie idle.
bool takes_room(const OpenVersion& version, Millis now) {
  if (version.finished()) return false;
  return version.ranks.shortfall() > 0 || (version.pressed && now - *version.pressed < timing::lead_life);
}

bool stands_still(const OpenVersion& version, Millis now) {
  return version.pressed && !version.finished() && !takes_room(version, now) && !version.ranks.any_queued();
}

}  // namespace

RoomAllocator::RoomAllocator(const CoordinatorState& state, OpenVersions& versions, const Line& line,
                             const Room& room)
    : ledger_(state.ledger),
      versions_(versions),
      line_(line),
      shares_(state.ledger, versions, room),
      quotas_(state.ledger, versions),
      modest_(shares_.free_with_overdraft(room)),
      free_(room.free()),
      queue_(free_),
      others_(room.half()) {
  Line pressing;
  for (OpenVersion* version : line) {
    observe(*version, state.now);
    if (takes_room(*version, state.now)) pressing.push_back(version);
  }
  quotas_.choose_leaders(line, pressing);
  for (OpenVersion* version : line) {
    if (note_quota(*version)) continue;
    if (first_ == nullptr) first_ = version;
    if (takes_room(*version, state.now) && (leader_ == nullptr || version->room() > leader_->room()))
      leader_ = version;
  }
  // The members of a job would otherwise take the half that the largest needs after its pause.
  for (const OpenVersion* pressing_most = leader_; OpenVersion * version : line) {
    if (leader_ != nullptr && version->room() > leader_->room() && version->room() < room.half() &&
        pauses_beside(state, *version, *pressing_most))
      leader_ = version;
  }
  for (OpenVersion* version : line) {
    if (leader_ == nullptr || pauses_beside(state, *version, *leader_) ||
        !same_job(ledger_, version->record, leader_->record))
      continue;
    if (leader_->blocked && stands_still(*version, state.now)) version->in_turn = leader_->in_turn = true;
  }
  // Those that lead only in turn count too, since they may merely have paused.
  for (const OpenVersion* version : line) {
    if (!of_leading_run(*version) && !version->finished()) others_ = less(others_, version->room());
  }
  keepable_ = others_;
}

bool RoomAllocator::note_quota(OpenVersion& version) {
  const QuotaRoom::Left left = quotas_.left(version, version.room() == 0);
  version.quota.reset();
  if (version.ranks.shortfall() <= left.bytes) return false;
  version.quota = *left.quota;
  quotas_.note_blocked(left);
  return true;
}

void RoomAllocator::serve_all() {
  // Modest runs could keep a version that needs their room from ever finishing.
  const bool cornered =
      leader_ != nullptr && leader_->ranks.shortfall() > free_ && !shares_.large_ones_drain();
  std::set<std::string_view> unserved;
  for (OpenVersion* version : line_) {
    const std::string& run = version->record.run;
    if (cornered || unserved.contains(run)) continue;
    grant(*version, shares_.offer(run, leads(*version) ? modest_ : std::min(modest_, others_)));
    if (version->ranks.shortfall() > 0 || version->index_wanted > 0) unserved.insert(run);
  }
  for (OpenVersion* version : line_) serve_in_line(*version);
}

std::uint64_t RoomAllocator::offer_in_line(const OpenVersion& version, bool waits) const {
  // Room is kept from those whose wait could end in an abort only while the drain will end that wait.
  const bool yields = shares_.large_ones_drain() || (waits && !leads(version) && &version != first_);
  const std::uint64_t kept = yields ? std::min(keepable_, shares_.kept_from(version.record.run)) : 0;
  if (leads(version)) return less(free_, kept);
  // One that will not wait is not refused for the half.
  if (!waits) return less(queue_, kept);
  return less(std::min(queue_, less(others_, yields ? shares_.overdraft() : 0)), kept);
}

std::uint64_t RoomAllocator::spare(const OpenVersion& version) const {
  const std::string& run = version.record.run;
  return std::min(
      {offer_in_line(version, true), quotas_.left(version, true).bytes, archive_headroom(ledger_, run)});
}

void RoomAllocator::grant(OpenVersion& version, std::uint64_t offer) {
  if (version.ranks.shortfall() == 0 || version.quota) return;
  const std::string& run = version.record.run;
  offer = std::min(offer, quotas_.left(version).bytes);
  std::uint64_t left = offer;
  versions_.grant(version, left);
  const std::uint64_t taken = offer - left;
  for (std::uint64_t* room : {&modest_, &free_, &queue_}) *room = less(*room, taken);
  if (!of_leading_run(version)) others_ = less(others_, taken);
  shares_.note_grant(run, taken);
  quotas_.note_grant(version, taken);
}

void RoomAllocator::serve_in_line(OpenVersion& version) {
  grant(version, offer_in_line(version, version.options.when_full != WhenFull::refuse));
  const std::uint64_t shortfall = version.ranks.shortfall();
  const bool lacks_index = version.index_wanted > 0 && version.finished();
  version.blocked = shortfall > 0 || lacks_index;
  if (!version.blocked || version.quota || note_quota(version)) return;
  others_ = 0;
  if (lacks_index || shortfall > offer_in_line(version, false)) queue_ = 0;
  if (lacks_index || leads(version)) free_ = queue_ = 0;
}

}  // namespace cairn::commit
