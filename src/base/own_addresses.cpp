#include "base/own_addresses.hpp"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <array>
#include <bit>
#include <fstream>
#include <memory>

#include "base/file.hpp"
#include "base/result.hpp"

namespace cairn {
namespace {

union SocketAddress {
  sockaddr any;
  sockaddr_in narrow;
  sockaddr_in6 wide;
};

std::span<const std::uint8_t> number_in(const sockaddr& address, int family) {
  const auto& either = reinterpret_cast<const SocketAddress&>(address);
  if (family == AF_INET6) return either.wide.sin6_addr.s6_addr;
  return {reinterpret_cast<const std::uint8_t*>(&either.narrow.sin_addr), sizeof(in_addr)};
}

std::string text_of(const sockaddr& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(address.sa_family, number_in(address, address.sa_family).data(), text.data(), text.size());
  return text.data();
}

std::optional<SocketAddress> parse(const std::string& host) {
  if (sockaddr_in narrow{.sin_family = AF_INET}; inet_pton(AF_INET, host.c_str(), &narrow.sin_addr) == 1)
    return SocketAddress{.narrow = narrow};
  if (sockaddr_in6 wide{.sin6_family = AF_INET6}; inet_pton(AF_INET6, host.c_str(), &wide.sin6_addr) == 1)
    return SocketAddress{.wide = wide};
  return std::nullopt;
}

std::filesystem::path folder_of(const std::string& interface) { return "/sys/class/net/" + interface; }

}  // namespace

bool OwnAddress::neighbours(const std::string& other) const {
  const auto ours = parse(host);
  const auto theirs = parse(other);
  if (!ours || !theirs || ours->any.sa_family != theirs->any.sa_family) return false;
  const auto one = number_in(ours->any, ours->any.sa_family);
  const auto [here, there] = std::ranges::mismatch(one, number_in(theirs->any, ours->any.sa_family));
  return here == one.end() ||
         8 * (here - one.begin()) + std::countl_zero<std::uint8_t>(*here ^ *there) >= prefix_bits;
}

std::vector<OwnAddress> own_addresses() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) fail_errno("cannot list this host's addresses");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::vector<OwnAddress> found;
  for (const int family : {AF_INET, AF_INET6}) {
    for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
      if (one->ifa_addr == nullptr || one->ifa_addr->sa_family != family || (one->ifa_flags & IFF_UP) == 0)
        continue;
      if (family == AF_INET6 &&
          IN6_IS_ADDR_LINKLOCAL(&reinterpret_cast<const sockaddr_in6*>(one->ifa_addr)->sin6_addr))
        continue;
      OwnAddress& own = found.emplace_back(one->ifa_name, text_of(*one->ifa_addr));
      own.loopback = (one->ifa_flags & IFF_LOOPBACK) != 0;
      for (const std::uint8_t byte : number_in(*one->ifa_netmask, family))
        own.prefix_bits += std::popcount(byte);
    }
  }
  return found;
}

std::optional<std::string> numeric_host(const std::string& host) {
  const auto address = parse(host);
  return address ? std::optional(text_of(address->any)) : std::nullopt;
}

// A datagram socket connects without sending anything.
std::string source_towards(const std::string& host) {
  SocketAddress address = parse(host).value();
  socklen_t size = sizeof address;
  const Descriptor probe(socket(address.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const bool routed = probe && connect(probe.get(), &address.any, size) == 0 &&
                      getsockname(probe.get(), &address.any, &size) == 0;
  return routed ? text_of(address.any) : "";
}

std::optional<std::uint32_t> megabits_of(const std::string& interface) {
  std::int32_t speed = 0;
  std::ifstream(folder_of(interface) / "speed") >> speed;
  return speed > 0 ? std::optional(speed) : std::nullopt;
}

bool is_card(const std::string& interface) {
  std::error_code absent;
  return exists(folder_of(interface) / "device", absent) || exists(folder_of(interface) / "bonding", absent);
}

}  // namespace cairn
