#pragma once

#include <cairn/types.hpp>

namespace cairn::cli {

/// This process's place in a parallel launch, from the variables that Open MPI, a PMI launcher or srun
/// sets. The job token is the same for all ranks and differs between launches; it is empty if the launcher
/// gives nothing to make one from. Outside a launch, in a batch script too, the result is one lone rank.
/// The count of ranks is 0 if the launcher does not give it.
Participant launched_participant();

struct Host {
  std::string name;
  bool first = true;  ///< Whether this is the first of the launch's ranks there.
};

/// Where the same launcher put this process. Empty if it does not say.
std::optional<Host> launched_host();

}  // namespace cairn::cli
