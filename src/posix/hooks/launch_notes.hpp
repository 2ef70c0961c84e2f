// What a rank's processes tell each other before MPI_Init, in a file in the memory of the one that
// `cairn exec` became. Its mode says whether MPI has started, and it lists the files of --also that were
// read.
#pragma once

#include <set>

#include "posix/settings.hpp"

namespace cairn::posix {

/// All but `reads` are safe in a signal handler.
class LaunchNotes {
 public:
  explicit LaunchNotes(const Settings& settings);

  void note_start() const;
  /// Whether this is the first process, and neither it nor a child of it has called MPI_Init.
  bool lacks_start() const;
  void note_read(std::string_view name) const;
  std::set<std::string> reads() const;

 private:
  bool exist() const;

  const std::uint32_t process_;
  const std::string path_;
  const std::string target_;
};

}  // namespace cairn::posix
