// The objects under incarnations/: reservations of numbers, and each incarnation's head, which is a copy of
// its latest entry of the log. The highest of both are written again with every entry, so a purge by age
// takes them last.
#pragma once

#include "archive/log.hpp"

namespace cairn::archive {

/// The highest numbers that a listing shows, or 0.
struct Incarnations {
  Incarnation reserved = 0;
  Incarnation with_head = 0;
};

Incarnations list_incarnations(Archive& archive, const Patience& patience);
std::string reservation_name(Incarnation incarnation);
std::string head_name(Incarnation incarnation);

/// Empty if it is absent or damaged. Throws Refused for a newer format.
std::optional<NumberedEntry> read_head(Archive& archive, Incarnation incarnation, const Patience& patience);
/// A late write may put the head back, so it shows only that the log has come at least this far.
void write_head(Archive& archive, const NumberedEntry& latest, const Patience& patience);
/// Leaves a new object that shows the number as taken.
void renew_reservation(Archive& archive, Incarnation incarnation, const Patience& patience);

}  // namespace cairn::archive
