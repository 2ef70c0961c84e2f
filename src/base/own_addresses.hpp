// This host's network cards.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace cairn {

struct OwnAddress {
  std::string interface;
  std::string host;  ///< Numeric.
  bool loopback = false;
  unsigned prefix_bits = 0;

  /// Whether that numeric address is in its subnet.
  bool neighbours(const std::string& other) const;
};

/// Those of this host's interfaces that are up, IPv4 first, without link-local IPv6 ones. Throws IoError.
std::vector<OwnAddress> own_addresses();

/// The usual spelling of an IP address, or none for a name.
std::optional<std::string> numeric_host(const std::string& host);
/// The address from which this host would send to that numeric one, or empty if it has no route.
std::string source_towards(const std::string& host);

/// What its driver says, which a card without a signal and most virtual machines' cards do not.
std::optional<std::uint32_t> megabits_of(const std::string& interface);
/// Whether it is a card or a bond of cards, and not a container's bridge or a tunnel.
bool is_card(const std::string& interface);

}  // namespace cairn
