// Shares out the buffer among open versions. Only unpersisted bytes count: nodes evict the rest by
// themselves, once it has been seen in the archive.
#pragma once

#include "commit/versions/job_set.hpp"
#include "commit/versions/open_versions.hpp"

namespace cairn::commit {

/// Open versions in the order in which they get room.
using Line = std::vector<OpenVersion*>;
/// A version that is to be aborted for lack of room, and why.
using Victim = std::optional<std::pair<TxnId, std::string>>;

/// A version that has taken room within this time may be sending its last shards.
constexpr Millis finishing_grace = 10s;

constexpr std::uint64_t less(std::uint64_t bytes, std::uint64_t taken) {
  return bytes - std::min(bytes, taken);
}

/// A finished version will commit and then drain, unless a lower one is in its way.
inline bool will_commit(const Ledger& ledger, const OpenVersion& version) {
  return version.finished() && ledger.run(version.record.run).open.begin()->second == version.record.txn;
}

/// Whether it has paused only briefly, and not for the other version of its job, which another thread writes.
inline bool pauses_beside(const CoordinatorState& state, const OpenVersion& version,
                          const OpenVersion& other) {
  return version.ranks.thread() != other.ranks.thread() && !version.finished() && !version.blocked &&
         version.grew_within(std::min<Millis>(version.options.deadline / 2, 30s), state.now) &&
         same_job(state.ledger, version.record, other.record);
}

/// The part of a capacity that writers may fill. The rest absorbs uneven placement, repair and staging.
constexpr std::uint64_t writable(std::uint64_t capacity) { return capacity - capacity / 12; }
/// Whether it may be turning shards away for lack of room.
inline bool nearly_full(const NodeFacts& facts) {
  return facts.due_bytes() + limits::segment_bytes > writable(facts.capacity_bytes);
}

/// The buffer's room now, in disk bytes.
struct Room {
  std::uint64_t limit = 0;        ///< What writers may fill of the nodes that are up.
  std::uint64_t unpersisted = 0;  ///< Taken by committed versions.
  std::uint64_t open = 0;         ///< Granted to open ones.
  std::uint64_t uneven = 0;       ///< Held back, because the fullest node lacks its share of it.
  std::uint64_t wanted = 0;       ///< Asked for, and not yet granted.

  /// What RoomAllocator keep for the run that leads.
  std::uint64_t half() const { return limit / 2; }
  std::uint64_t little() const { return limit / 64; }
  std::uint64_t used() const { return unpersisted + open + uneven; }
  std::uint64_t free() const { return less(limit, used()); }
};

Room survey_room(const CoordinatorState& state, const OpenVersions& versions);

/// Every version stores a whole index, with all that it inherits. Gives a finished one the room for that, or
/// returns false and has it wait for the drain.
bool take_index_room(const CoordinatorState& state, const OpenVersions& versions, OpenVersion& version);

/// Grants room in line order, holds back those for whom there is none, and aborts a version as "buffer
/// full" when it asked not to wait, has waited too long, or when waiting cannot help.
void share_room(CoordinatorState& state, OpenVersions& versions);

}  // namespace cairn::commit
