// The main job, step by step, and what it measures.
#pragma once

#include "cli/bench/fleet.hpp"

namespace cairn::cli::bench {

struct Checkpoint {
  VersionInfo info;
  Tally tally;
  std::optional<Stamp> persisted;
};

/// An attempt that lost a writer, was aborted, or both.
struct Fault {
  VersionId version = 0;
  Tally tally;
};

struct ArchiveTraffic {
  std::uint64_t bytes = 0;
  std::uint64_t requests = 0;
};

/// What was skipped is left empty.
struct Measurements {
  std::vector<Checkpoint> checkpoints;
  std::vector<Fault> faults;
  std::vector<Tally> copies;
  std::optional<Tally> buffer_restart;
  std::optional<Tally> archive_restart;
  ArchiveTraffic restart_traffic;
  std::vector<CellRead> buffered_reads;
  std::vector<CellRead> evicted_reads;
  ArchiveTraffic read_traffic;
  Tally checks;  ///< Of all bytes that anything read.
};

/// Throws at the first failure. Wrong bytes are counted instead.
Measurements run_job(const Plan& plan, const std::string& config, Fleet& fleet);

}  // namespace cairn::cli::bench
