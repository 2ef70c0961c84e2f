// The objects under handovers/. Each proves that a job's buffer has ended with everything persisted, and
// holds what it leaves to the next.
#pragma once

#include "archive/archive.hpp"
#include "base/ids.hpp"

namespace cairn::archive {

/// It also deletes those of earlier incarnations.
void write_handover(Archive& archive, Incarnation incarnation, std::string payload, const Patience& patience);
/// Empty if it is absent or damaged. Throws Refused for a newer format.
std::optional<std::string> read_handover(Archive& archive, Incarnation incarnation, const Patience& patience);

}  // namespace cairn::archive
