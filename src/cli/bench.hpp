#pragma once

#include <CLI/App.hpp>

namespace cairn::cli {

/// Adds `cairn bench`: the main job against a running cluster, with every byte checked.
void add_bench(CLI::App& app);

}  // namespace cairn::cli
