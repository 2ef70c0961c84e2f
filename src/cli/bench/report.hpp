#pragma once

#include "cli/bench/job.hpp"

namespace cairn::cli::bench {

/// Prints the figures on standard output: a table, or one line of JSON.
void print_report(const Plan& plan, const Measurements& seen, bool as_json);

}  // namespace cairn::cli::bench
