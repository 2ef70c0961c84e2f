#include "cli/local/ports.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/ids.hpp"
#include "base/result.hpp"

namespace cairn::cli::local {
namespace {

constexpr std::uint32_t lowest_port = 10000;

std::uint32_t end_of_ports() {
  constexpr std::uint32_t usual = 32768;
  std::uint32_t first_ephemeral = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral;
  // Where nearly every port is ephemeral, there is no safe range to prefer.
  return first_ephemeral >= lowest_port + 4096 ? first_ephemeral : usual;
}

/// A socket that is bound to the port, or none if another is.
Descriptor hold(in_addr_t host, std::uint32_t port) {
  Descriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!probe) fail_errno("socket");
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(host)}};
  if (bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    if (errno != EADDRINUSE) fail_errno("cannot listen on loopback");
    return {};
  }
  // Set only now, so that it admits a server, which sets it before binding, but no other probe.
  const int yes = 1;
  if (setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes) != 0) fail_errno("setsockopt");
  return probe;
}

/// The locked file that holds this user's next port. Empty if it cannot be had, or is another user's.
Descriptor lock_cursor() {
  const std::string path = fmt::format("/tmp/cairn-ports-{}", geteuid());
  Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  struct stat about{};
  const bool ours =
      file && fstat(file.get(), &about) == 0 && about.st_uid == geteuid() && about.st_nlink == 1;
  return ours && flock(file.get(), LOCK_EX) == 0 ? std::move(file) : Descriptor();
}

}  // namespace

std::uint16_t Ports::claim(std::uint32_t count) {
  const std::uint32_t end = end_of_ports();
  const Descriptor cursor = lock_cursor();
  std::uint32_t next = lowest_port + random_u64() % (end - lowest_port);
  const ByteSpan stored = std::as_writable_bytes(std::span(&next, 1));
  if (cursor) read_at(cursor, stored, 0);

  std::vector<Descriptor> row;
  for (std::uint32_t tried = 0; row.size() < count; ++tried) {
    if (tried == end) fail(Errc::unavailable, "there are no {} free ports in a row below {}", count, end);
    if (next < lowest_port || next >= end) {
      next = lowest_port;
      row.clear();
    }
    if (!row.emplace_back(hold(everywhere_ ? INADDR_ANY : INADDR_LOOPBACK, next++))) row.clear();
  }
  std::ranges::move(row, std::back_inserter(held_));
  if (cursor) write_at(cursor, stored, 0);
  return static_cast<std::uint16_t>(next - count);
}

}  // namespace cairn::cli::local
