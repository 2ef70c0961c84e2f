// Divides a tree among ranks that cannot talk to each other: each gets the same answer from the same entries.
#pragma once

#include "client/tree/tree.hpp"

namespace cairn::files {

/// One piece of a file, or all of any other entry.
struct Task {
  std::size_t entry = 0;
  std::uint64_t piece = 0;
};

/// Sets piece_bytes so that no rank needs much more than the mean. If whole files divide well enough, as when
/// a program writes one for each rank, all stay whole.
void cut_large_files(std::vector<Entry>& entries, std::uint32_t ranks);

/// Each rank's tasks, in the entries' order. Small neighbours stay together.
std::vector<std::vector<Task>> deal(const std::vector<Entry>& entries, std::uint32_t ranks);

std::uint64_t bytes_in(const std::vector<Entry>& entries, const std::vector<Task>& share);
std::uint64_t total_bytes(const std::vector<Entry>& entries);

}  // namespace cairn::files
