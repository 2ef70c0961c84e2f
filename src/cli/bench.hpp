#pragma once

#include "cli/command.hpp"

namespace cairn::cli {

/// `cairn bench`: the main job against a running cluster, with every byte checked.
Command bench_command();

}  // namespace cairn::cli
