// What the environment says about the parallel launch that this process belongs to.
#pragma once

#include <cairn/types.hpp>

namespace cairn::client {

struct Host {
  std::string name;
  bool first = true;  ///< Whether this is the first of the launch's ranks there.
};

/// A launch that has, or may have, other processes than this one.
struct Launch {
  std::string sign;                    ///< The variables that show it, for messages.
  std::optional<std::uint32_t> rank;   ///< Empty under an unknown launcher.
  std::optional<std::uint32_t> ranks;  ///< Empty if the launcher does not say.
  std::string job;                     ///< The same for all ranks and new for each launch, or else empty.
  std::optional<Host> host;            ///< Empty if the launcher does not say.

  bool surely_several() const { return rank > 0U || ranks > 1U; }
};

/// Empty if this process is alone: in a shell, in a batch script, or as the only rank of a launch.
std::optional<Launch> find_launch();

/// Gives a participant with no count of ranks the count 1. Throws Invalid if it may be one of several.
Participant with_rank_count(Participant me);

/// For an MPI library whose world has one rank. Throws Invalid if the launcher started several.
void check_world_of_one();

}  // namespace cairn::client
