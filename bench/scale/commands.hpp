// The commands of scale_bench. Each prints its figures, and throws if the store gave a wrong answer.
// journal/figures-scale.md says how to run them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace cairn::scale {

struct MeshOptions {
  std::uint64_t keys = 1'000'000;
  std::uint32_t ranks = 64;
  bool scatter = false;  ///< Each key goes to any rank, instead of neighbours to the same one.
};

/// Writes one version with many keys to the cluster that `cairn up` made in `cluster`.
void run_keys(const std::filesystem::path& cluster, const MeshOptions& mesh, unsigned threads);
/// Builds a large mesh's index in this process, one step after another. `folder` takes spilled keys.
void run_index(const std::filesystem::path& folder, const MeshOptions& mesh, std::uint32_t nodes);

struct SoakOptions {
  std::string run = "soak";
  std::uint64_t versions = 1000;
  std::uint32_t ranks = 4;
  std::size_t rank_bytes = 1 << 20;
};

/// Adds versions to a run, and shows what the processes hold after each tenth of them.
void run_soak(const std::filesystem::path& cluster, const SoakOptions& options);
/// Times open and newest.
void run_lookups(const std::filesystem::path& cluster, const std::string& run);

struct BasesOptions {
  std::uint64_t versions = 1000;
  std::uint64_t blocks = 16384;
  std::uint64_t changed = 32;
};

/// Writes each version on the one before, and reads the newest after 1, 10, 100 and so on.
void run_bases(const std::filesystem::path& cluster, const BasesOptions& options);

struct ShardsOptions {
  std::uint64_t segments = 1'900'000;
  std::uint32_t ranks = 8000;
  bool all = false;  ///< A check reads every block.
};

/// Writes version 1 of the run "shards", with one tiny block in each segment and four segments in a pack.
void write_shards(const std::filesystem::path& cluster, const ShardsOptions& options);
/// Reads blocks of each of its ranks.
void check_shards(const std::filesystem::path& cluster, const ShardsOptions& options);
/// Writes tiny versions of the run "records" with the largest attributes, and does not wait for the drain.
void write_records(const std::filesystem::path& cluster, std::uint64_t versions);

/// Times versions whose keys have 64 bytes each, beside the same bytes in one block a rank.
void run_small_blocks(const std::filesystem::path& cluster, const MeshOptions& mesh);

/// Has all ranks of a job restart. One comes that many seconds after the others.
void run_meeting(const std::filesystem::path& cluster, std::uint32_t ranks, std::uint32_t seconds);

struct CommitOptions {
  std::uint64_t versions = 7;
  std::uint32_t late_ms = 0;    ///< One home's ranks have their keys so long after all others have finished,
  std::uint32_t flight_ms = 0;  ///< and the last finishes so long after that.
  bool on_bases = false;
  /// With several processes, each has the ranks of every `parts`th home.
  std::uint32_t part = 0;
  std::uint32_t parts = 1;
  std::vector<int> sockets;  ///< From part 0 to each other one, or from that to part 0.
  std::string run;
};

/// Times versions from the last rank's finish to the last acknowledgement.
void run_commits(const std::filesystem::path& cluster, const MeshOptions& mesh, const CommitOptions& options);

/// Drives the coordinator and the relays through one checkpoint, with a failover in its middle.
void run_protocol(std::uint32_t writers, std::uint32_t nodes, std::uint32_t seconds);

}  // namespace cairn::scale
