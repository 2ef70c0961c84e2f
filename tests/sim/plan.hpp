// The limits of one seed, drawn at random.
#pragma once

#include "base/membership.hpp"
#include "sim/schedule.hpp"

namespace cairn::sim {

struct Plan {
  /// Most rules for groups begin at 64 nodes, which the seeds from this one on have.
  static constexpr std::uint64_t first_large_seed = 1'000'000'000;

  /// In the seeds from this one up to those, runs get drain rules, and versions are sent first.
  static constexpr std::uint64_t first_skipping_seed = 500'000'000;

  Plan(Random& random, bool large, bool skipping)
      : skips(skipping),
        single_failure(random.percent(25)),
        changes(random.percent(50)),
        restarts(random.percent(single_failure ? 30 : 10)),
        founders(large               ? 64
                 : random.percent(8) ? random.between(15, 20)
                                     : random.one_of({4, 4, 5, 5, 6, 7, 9})),
        nodes(founders + (changes ? random.between(1, 3) : 0)),
        racks(random.one_of({1, 1, 4, 5})),
        runs(random.between(1, 3)),
        most_ranks(random.one_of({1, 2, 3, 4})),
        segment_bytes(random.one_of({MiB, 8 * MiB})),
        node_bytes(single_failure ? 64 * GiB : segment_bytes * random.one_of({12, 24, 48, 4096})),
        atomic_changes(random.one_of({1, 2, 3, 100})),
        bundle_records(random.one_of({1, 3, 64})),
        lease(random.one_of({3s, 5s})),
        replace_after(random.one_of({1s, 3s, 600s})),
        patience(single_failure ? 30s : random.one_of({2s, 5s, 30s})),
        pace(random.one_of({100ms, 500ms, 1500ms})),
        drain_time(random.one_of({20ms, 300ms, 2000ms})),
        catalog_time(random.one_of({2ms, 10ms, 60ms})),
        fault_gap(random.one_of({250ms, 700ms, 2000ms})),
        storm(random.between(3000ms, 9000ms)),
        mischief(single_failure ? 0 : random.one_of({0, 3, 10})),
        based(random.one_of({0, 50, 100})),
        flaws(random.one_of({0, 2, 10})) {}

  NodeRecord record_of(NodeId node) const {
    return {.address = {std::to_string(node), 1},
            .host = std::to_string(node),
            .rack = std::to_string(node % racks),
            .protection = protection_at(0ms)};
  }
  /// Half of the clusters that are large enough have three parity shards, some only for a part of the storm.
  Protection protection_at(Millis time) const {
    const Protection most{Protection::most_parity};
    if (founders < most.fewest_nodes() || storm.count() % 2 == 0) return {};
    const bool turns = !changes && storm.count() % 5 < 2;
    return turns && (time < storm / 2) == (storm.count() % 5 == 0) ? Protection{} : most;
  }

  /// In some seeds every node says that it is this far behind, and is awaited for longer.
  Millis lag() const { return storm.count() % 7 == 0 ? 250ms : 0ms; }

  bool is_large() const { return founders == 64; }
  /// Versions and whole runs are deleted, and the runs' names used again.
  bool deletes() const { return !single_failure && storm.count() % 3 == 0; }

  bool skips;
  /// One node fails once and nothing else goes wrong, so only a flawed version may be aborted.
  bool single_failure;
  bool changes;   ///< Nodes are added, replaced and retired meanwhile.
  bool restarts;  ///< They are restarted in turn, which takes the place of the single failure.
  std::uint32_t founders;
  std::uint32_t nodes;  ///< With those that may be added.
  std::uint32_t racks;
  std::uint32_t runs;
  std::uint32_t most_ranks;
  std::uint64_t segment_bytes;
  std::uint64_t node_bytes;
  std::size_t atomic_changes;  ///< A longer list of changes to the catalog may be cut.
  std::size_t bundle_records;
  Millis lease;
  Millis replace_after;
  Millis patience;  ///< Of clients.
  Millis pace;      ///< The longest gap between a job's versions.
  Millis drain_time;
  Millis catalog_time;
  Millis fault_gap;
  Millis storm;       ///< How long faults go on.
  unsigned mischief;  ///< The percent chance of each way for a writer to misbehave.
  unsigned based;     ///< The percent of versions that have a base.
  unsigned flaws;     ///< The percent of writers that repeat a key or overlap a box.
};

}  // namespace cairn::sim
