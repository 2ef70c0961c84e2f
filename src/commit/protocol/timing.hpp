// The protocol's timers. Safety depends on none of their lengths.
#pragma once

#include <algorithm>

#include "base/liveness.hpp"
#include "base/slack.hpp"

namespace cairn::commit::timing {

/// A state machine's clock gains at most this from one tick, so that its own pause condemns no one else.
constexpr Millis longest_tick = 200ms;

constexpr Millis node_beat = 100ms;
constexpr Millis node_silence = 1s;            ///< Then the coordinator counts the node as down.
constexpr Millis coordinator_silence = 500ms;  ///< Then a node looks for another.
constexpr Millis out_of_touch = 2s;            ///< Then a node sends its writers elsewhere.

/// From so many nodes on, the coordinator's packets cost more than all else that it does, and are spared at
/// the price of short delays. See journal/many-nodes.md.
constexpr std::size_t many_nodes = 64;
constexpr Millis node_beat_among(std::size_t nodes) {
  return node_beat * static_cast<int>(std::clamp<std::size_t>(nodes / many_nodes, 1, 4));
}
/// By then the others have had the time to replace a coordinator that is gone.
inline Millis out_of_touch_among(std::size_t nodes) {
  return std::max(out_of_touch, silence_among(nodes, node_silence));
}
/// For how long a node gathers the requests of a large job's ranks.
constexpr Millis gathering_among(std::size_t nodes) { return std::min(Millis(nodes / 4), node_beat); }
/// The least time from one of the coordinator's steps to the next.
constexpr Millis step_among(std::size_t nodes) { return Millis(nodes / many_nodes); }

constexpr Millis writer_beat = 200ms;
constexpr Millis routine_report = 2s;   ///< The longest that a home keeps mere progress to itself.
constexpr Millis home_silence = 600ms;  ///< Then a writer picks another home.
constexpr Millis return_grace = 1s;     ///< For a writer that left one home to turn up at another.
constexpr Millis exit_grace = 500ms;    ///< For news that a run's owner has just exited.
/// How long a party has to come back once the coordinator has lost its home. However short the lease, that
/// home first has to notice, and to send it away.
inline Millis time_to_return(std::size_t nodes, Millis lease) {
  return std::max(lease, out_of_touch_among(nodes) + silence_among(nodes, return_grace));
}

/// The oldest date with which a report can bring in a party. Its client renews the date well before.
constexpr Millis report_life = 30s;

/// A rank that still waits for its meeting then asks again, so the requests of the dead do not pile up.
constexpr Millis longest_hold = 30s;

constexpr Millis reading_beat = 3s;
constexpr Millis reading_life = 10s;  ///< Then the version that a silent reader restarts from may be pruned.

/// A write to the catalog that takes longer holds back every version, not just those with news behind it.
constexpr Millis slow_write = 500ms;

/// A version that takes no more room for this long no longer has half of the buffer kept for it.
constexpr Millis lead_life = 3s;

/// Between these two, writers are told that a node waits to evict, and so do not leave it out as slow.
constexpr Millis told_look = 300ms;
constexpr Millis longest_excused_look = 10s;

constexpr Millis task_retry = 250ms;
constexpr Millis repair_retry = 5s;
constexpr Millis drain_gives_way = 60s;  ///< The longest that a share whose upload failed waits for repair.
/// How long a starting cluster waits for an archive that hangs, as a directory can. Others answer or fail.
constexpr Millis cold_archive_check = 60s;
/// How long a finished version that cannot be read waits for the nodes that have the rest, if it could be
/// written again without them. A process that is restarted is back by then.
constexpr Millis shards_missed = 10s;
/// How long past its deadline a finished version may lack an index or enough live shards.
constexpr Millis seal_grace = 10s;

/// How often the coordinator's node compares maps with the nodes that are down.
constexpr Millis map_reminder = 2s;

}  // namespace cairn::commit::timing
