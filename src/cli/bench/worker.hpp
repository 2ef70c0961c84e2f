// The processes that use the library.
#pragma once

#include <cairn/cairn.hpp>

#include "cli/bench/link.hpp"

namespace cairn::cli::bench {

/// A worker's standard input is the socket to its parent.
constexpr int parent_socket = 0;

/// Obeys the parent until it closes the socket, and tells it of any failure.
void run_worker();

void serve_as_rank(const Assignment& assignment);
void serve_as_reader(const Assignment& assignment);

Store connect(const Plan& plan, const std::string& config);

}  // namespace cairn::cli::bench
