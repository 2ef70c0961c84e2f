// The catalog's timers and sizes. Safety depends on none of them.
#pragma once

#include "base/limits.hpp"
#include "base/liveness.hpp"
#include "base/slack.hpp"

namespace cairn::catalog {

namespace timing {

constexpr Millis tick = 20ms;
/// A proposer's clock gains at most this from one tick, so that its own pause condemns no one else.
constexpr Millis longest_tick = 200ms;
/// For a node with no seat, while it hears a sound catalog.
constexpr Millis idle_tick = 1s;

constexpr Millis member_beat = 100ms;
constexpr Millis other_beat = 300ms;
inline Millis other_beat_among(std::size_t nodes) {
  return std::max(other_beat, silence_among(nodes, 200ms));
}
constexpr Millis note_period = 1s;

constexpr Millis loyalty = 300ms;  ///< After hearing from a coordinator, a node refuses others' polls.
constexpr Millis vacancy = 500ms;  ///< After this silence the members stand, in turn.
constexpr Millis turn = 50ms;
constexpr Millis retry = 100ms;  ///< The least time between one node's elections.
constexpr Millis backoff = 1s;   ///< A candidate that got too few promises rests for a random part of this.
constexpr Millis linger = 20ms;  ///< A poll that could already elect waits this long for more answers.

constexpr Millis call = 2s;        ///< Then a node counts as down.
constexpr Millis disk_call = 10s;  ///< For a call that writes.
constexpr Millis patience = 5s;    ///< Without a quorum for this long, a coordinator resigns.
constexpr Millis standstill = 5s;  ///< So does one whose own thread makes no progress.

}  // namespace timing

/// The largest record, by Change::bytes.
constexpr std::size_t record_bytes = 2 * MiB;
/// A list of changes is cut into writes of this size, since a node answers nothing while it stores one.
constexpr std::size_t write_bytes = 1 * MiB;

/// A larger write goes over a second connection, so that heartbeats do not wait behind it on a slow link.
constexpr std::size_t bulk_bytes = 64 * KiB;

/// The history, one write more and a page must fit into one message.
struct Sizes {
  std::size_t history_bytes = 4 * MiB;
  std::size_t page_bytes = 2 * MiB;
};

}  // namespace cairn::catalog
