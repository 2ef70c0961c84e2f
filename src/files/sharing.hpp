// How the ranks of a save or a restore relate to its folder.
#pragma once

#include <cairn/types.hpp>

#include <functional>
#include <vector>

namespace cairn::files {

/// Which ranks see one and the same folder.
enum class Per : std::uint8_t { job, host, rank };

struct Member {
  Participant participant;
  Per per = Per::job;
  std::string host;
  std::uint32_t rank_on_host = 0;
  std::optional<std::uint32_t> ranks_on_host;  ///< Empty if the launcher does not say.
  std::vector<std::uint32_t> which_on_host;    ///< Likewise. The first comes first.
  unsigned threads = 1;                        ///< For calls on the file system.

  /// Of a host's ranks, the first does all the work on that host's own folder.
  bool idle() const { return per == Per::host && rank_on_host != 0; }
};

/// Told of bytes as they are dealt with, perhaps on several threads.
using OnBytes = std::function<void(std::uint64_t bytes)>;

/// Told of what the user must know, though the work goes on.
using Warn = std::function<void(std::string_view message)>;

}  // namespace cairn::files
