// Who did what to a run, for `cairn log`. These are stored: see base/serial.hpp before changing one.
#pragma once

#include <cairn/types.hpp>

namespace cairn::commit {

/// Only the credential is proven. The rest is the client's own word, and any of it may be empty.
struct Actor {
  static constexpr std::size_t most_name_bytes = 256;

  std::string credential;
  std::string user;
  std::string host;
  std::string batch_job;
  std::string job;

  bool operator==(const Actor&) const = default;
};

struct Deed {
  /// So many of each run are kept.
  static constexpr std::uint64_t most_kept = 1000;

  std::string action;
  std::optional<VersionId> version;
  std::string detail;
  Actor by;
  Millis time{0};  ///< Since 1970.
};

/// "credential "ada", user "ada", host "n7", batch job "SLURM_JOB_ID=5"", as far as they are known.
std::string describe(const Actor& actor);
/// "job "7f3a"", and the above in brackets.
std::string name_job(const std::string& job, const Actor& actor);

}  // namespace cairn::commit
