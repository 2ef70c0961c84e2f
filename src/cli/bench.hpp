#pragma once

#include <CLI/App.hpp>

#include "cli/command.hpp"

namespace cairn::cli {

/// `cairn bench`: the main job against a running cluster, with every byte checked.
Command bench_command();
/// Adds that command to the parser.
void add_bench(CLI::App& app);

}  // namespace cairn::cli
