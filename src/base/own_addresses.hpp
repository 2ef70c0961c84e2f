#pragma once

#include <string>
#include <vector>

namespace cairn {

struct OwnAddress {
  std::string interface;
  std::string host;  ///< Numeric.
  bool loopback = false;
};

/// Those of this host's interfaces that are up, IPv4 first, without link-local IPv6 ones. Throws IoError.
std::vector<OwnAddress> own_addresses();

}  // namespace cairn
