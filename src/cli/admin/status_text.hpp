#pragma once

#include <cairn/status.hpp>

namespace cairn::cli {

/// Prints `cairn status` for people.
void print_status(const ClusterStatus& status);

}  // namespace cairn::cli
