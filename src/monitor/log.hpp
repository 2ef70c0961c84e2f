// A node's log: one JSON object a line, on standard output.
#pragma once

#include <spdlog/common.h>

#include "monitor/json.hpp"

namespace cairn::monitor {

/// From now on, whatever is given to spdlog becomes the `message` of an event named "note". Call it before
/// any thread starts.
void start_log(NodeId node);

/// Writes an event that scripts may rely on. `fields` is an object.
void log_event(spdlog::level::level_enum level, std::string_view event, const Json& fields);

}  // namespace cairn::monitor
