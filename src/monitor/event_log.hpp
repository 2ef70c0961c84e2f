#pragma once

#include "commit/protocol/events.hpp"

namespace cairn::monitor {

/// Writes what the coordinator did to the log. docs/admin/metrics.md lists the events and their fields.
void log_event(const commit::Event& event);

}  // namespace cairn::monitor
