// How a host's first rank learns that no saved folder falls to the host's other ranks, if the launcher does
// not say which they are. Each holds a name among the host's abstract sockets, so none leaves anything
// behind.
#pragma once

#include "base/file.hpp"
#include "files/sharing.hpp"

namespace cairn::files {

class Neighbours {
 public:
  Neighbours(const Member& me, std::string_view run, VersionId version);

  /// For a rank that gets no folder. It shows while this object lives. Call it again while waiting, as
  /// another restore of the job may have held the name.
  void show_idle();
  /// For the first rank. Throws Unavailable unless all the others show within the deadline.
  void await_idle(Millis deadline) const;

 private:
  const Member& me_;
  std::string meeting_;
  Descriptor socket_;
};

}  // namespace cairn::files
