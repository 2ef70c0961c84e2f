// A loopback port for a server that a test starts later.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/file.hpp"
#include "base/result.hpp"

namespace cairn {

/// A socket that is bound but does not listen keeps the port from other tests, yet lets our server have it.
class ReservedPort {
 public:
  ReservedPort() : socket_(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    auto* generic = reinterpret_cast<sockaddr*>(&address_);
    socklen_t size = sizeof address_;
    const int yes = 1;
    if (::bind(socket_.get(), generic, size) != 0 || ::getsockname(socket_.get(), generic, &size) != 0 ||
        ::setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes) != 0)
      fail_errno("cannot reserve a port");
  }

  std::uint16_t number() const { return ntohs(address_.sin_port); }

 private:
  Descriptor socket_;
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

}  // namespace cairn
