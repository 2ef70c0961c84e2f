// The objects under incarnations/: reservations of numbers, their verdicts, and each incarnation's head,
// which is a copy of its latest entry of the log. The head and a sign of the highest reservation are written
// again with every entry, so a purge by age takes them last. Their names move on every few entries, since a
// bucket may keep every version of an object and limit their number.
#pragma once

#include <map>

#include "archive/log.hpp"

namespace cairn::archive {

/// What a listing shows.
struct Incarnations {
  Incarnation reserved = 0;                        ///< The highest, or 0.
  std::map<Incarnation, std::uint64_t> heads;      ///< A position for which head_name gives the latest.
  std::map<Incarnation, std::uint64_t> bulletins;  ///< The position in the name of each one's latest.

  Incarnation with_head() const { return heads.empty() ? 0 : heads.rbegin()->first; }
};

Incarnations list_incarnations(Archive& archive, const Patience& patience);
std::string reservation_name(Incarnation incarnation);
/// The head that is written with the entry at that position.
std::string head_name(Incarnation incarnation, std::uint64_t position);

/// The latest head that is listed, or else that of the position before `end`. Empty if it is absent or
/// damaged. Throws Refused for a newer format.
std::optional<NumberedEntry> read_head(Archive& archive, const Incarnations& listed, Incarnation incarnation,
                                       std::uint64_t end, const Patience& patience);
/// A late write may put the head back, so it shows only that the log has come at least this far.
void write_head(Archive& archive, const NumberedEntry& latest, const Patience& patience);
/// Whether the latest head that it wrote is gone or damaged. Its last entries may then be gone too.
bool head_is_lost(Archive& archive, Incarnation incarnation, const Patience& patience);
/// For the highest head that is listed: whether it is not just the name that has stayed behind a lost one.
bool is_latest_name(const Incarnations& listed, const NumberedEntry& head);
/// Leaves or removes a sign that the incarnation has logged nothing but its founding, so that a head which it
/// never wrote does not pass for lost.
void set_unserved(Archive& archive, Incarnation incarnation, bool unserved, const Patience& patience);
/// A bulletin says what the log has yet to get, and replaces the one before. Its position is the log's end.
void write_bulletin(Archive& archive, const NumberedEntry& news, const Patience& patience);
/// Empty if there is none, or it is damaged, or keeps failing while the head answers.
std::optional<NumberedEntry> read_bulletin(Archive& archive, const Incarnations& listed,
                                           Incarnation incarnation, const Patience& patience);
/// Leaves an object as young as the entry at that position, which shows the number as taken.
void renew_reservation(Archive& archive, Incarnation incarnation, std::uint64_t position,
                       const Patience& patience);

/// The latest entry of `own`, or one nearly as late, if its head is there. Otherwise the latest of all, which
/// takes a listing of the log. `end` is where the caller expects the log to end. Empty if the archive has no
/// log.
std::optional<NumberedEntry> latest_entry(Archive& archive, const Incarnations& listed, Incarnation own,
                                          std::uint64_t end, const Patience& patience);

}  // namespace cairn::archive
