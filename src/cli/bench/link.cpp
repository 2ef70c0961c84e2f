#include "cli/bench/link.hpp"

#include <sys/socket.h>

#include <cerrno>

namespace cairn::cli::bench {
namespace {

bool receive_all(int socket, char* into, std::size_t size) {
  while (size > 0) {
    const ssize_t count = ::recv(socket, into, size, 0);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0 && errno == ENOTSOCK) fail(Errc::invalid, "only `cairn bench` itself can start a worker");
    if (count <= 0) return false;
    into += count;
    size -= count;
  }
  return true;
}

}  // namespace

void send_bytes(int socket, std::string_view message) {
  const auto size = static_cast<std::uint32_t>(message.size());
  const std::string framed = std::string(reinterpret_cast<const char*>(&size), sizeof size).append(message);
  for (std::string_view rest = framed; !rest.empty();) {
    const ssize_t count = ::send(socket, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return;
    rest.remove_prefix(count);
  }
}

std::optional<std::string> receive_bytes(int socket) {
  std::uint32_t size = 0;
  if (!receive_all(socket, reinterpret_cast<char*>(&size), sizeof size)) return std::nullopt;
  std::string message(size, '\0');
  if (!receive_all(socket, message.data(), size)) return std::nullopt;
  return message;
}

}  // namespace cairn::cli::bench
