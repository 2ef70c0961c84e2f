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

void take(std::uint64_t& from, std::uint64_t bytes) { from -= std::min(from, bytes); }

}  // namespace

RoomAllocator::RoomAllocator(std::span<OpenVersion* const> line, const Room& room, Millis now)
    : free_(room.free()), queue_(free_), others_(room.half()) {
  for (OpenVersion* version : line) {
    observe(*version, now);
    if (takes_room(*version, now) && (leader_ == nullptr || version->room() > leader_->room()))
      leader_ = version;
  }
  for (OpenVersion* version : line) {
    if (leader_ == nullptr || version->record.job != leader_->record.job) continue;
    if (leader_->blocked && stands_still(*version, now)) version->in_turn = leader_->in_turn = true;
  }
  for (const OpenVersion* version : line) {
    if (!leads(*version) && !version->finished()) take(others_, version->room());
  }
}

void RoomAllocator::serve(OpenVersions& versions, OpenVersion& version) {
  // One that will not wait is refused only by a buffer that is really full.
  const std::uint64_t offer = leads(version)                                  ? free_
                              : version.options.when_full == WhenFull::refuse ? queue_
                                                                              : spare(version);
  std::uint64_t left = offer;
  versions.grant(version, left);
  take(free_, offer - left);
  take(queue_, offer - left);
  if (!leads(version)) take(others_, offer - left);

  const bool lacks_index = version.index_wanted > 0 && version.finished();
  version.blocked = version.ranks.shortfall() > 0 || lacks_index;
  if (!version.blocked) return;
  others_ = 0;
  if (lacks_index || version.ranks.shortfall() > queue_) queue_ = 0;
  if (lacks_index || leads(version)) free_ = queue_ = 0;
}

}  // namespace cairn::commit
