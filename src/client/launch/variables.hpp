// What each launcher's variables say of a process. launcher.cpp weighs them against each other.
#pragma once

#include <vector>

#include "client/launch/launcher.hpp"
#include "client/launch/process.hpp"

namespace cairn::client {

/// A process, then its parent, and so on up to the first that has no launcher's variables.
using Lineage = std::vector<Process>;

Lineage own_lineage();

/// Which launchers are ordinarily started by which: each by those of the levels before it.
enum class Level { script, scheduler, mpi, workers };

/// A known launcher's account of the process. It always has a rank.
struct Sign : Launch {
  Level level = Level::script;
  std::size_t age = 0;  ///< Lower if it was set later on the way down to the process.
  std::optional<std::uint32_t> local_rank;
};

/// Throws Invalid if a variable that should be a number is not.
std::vector<Sign> known_signs(Lineage lineage);

/// A variable that is named like a rank, and that no known launcher accounts for.
struct UnknownSign {
  std::string sign;
  std::uint64_t number = 0;
  std::uint64_t count = 0;  ///< What a variable beside it says, or 0.
  bool of_host = false;     ///< It is named like a host's number, which no rank need share.
  std::size_t age = 0;
};

/// `launched` says whether a known launcher started the process.
std::vector<UnknownSign> unknown_signs(const Lineage& lineage, bool launched);

/// A variable by which a launcher offers its services, for one whose rank is missing.
std::optional<std::string> launcher_without_rank(const Process& process);

}  // namespace cairn::client
