#pragma once

#include <cstdint>
#include <vector>

#include "base/file.hpp"

namespace cairn::cli::local {

/// Loopback ports for a local cluster. While this lives, no user's `cairn up` finds them free, but the
/// cluster's own servers can listen on them.
class Ports {
 public:
  /// They may have to be free `everywhere`: on all of this host's addresses.
  explicit Ports(bool everywhere = false) : everywhere_(everywhere) {}

  /// The first of `count` free ports in a row. They lie below the range that the kernel gives to outgoing
  /// connections, so none is taken while its node is down. One user's clusters get their ports in turn, so
  /// they do not collide when one of them is stopped either.
  std::uint16_t claim(std::uint32_t count);

 private:
  bool everywhere_;
  std::vector<Descriptor> held_;
};

}  // namespace cairn::cli::local
