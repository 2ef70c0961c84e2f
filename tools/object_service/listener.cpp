#include "listener.hpp"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <future>
#include <thread>

#include "archive/http.hpp"
#include "base/budget.hpp"
#include "base/threads.hpp"
#include "net/client_health.hpp"

namespace cairn::object_service {
namespace {

constexpr std::size_t most_connections = 16384;  // A thousand nodes keep 6,000.
constexpr std::size_t most_strangers = 1024;
constexpr int acceptors = 8;

/// Waits until one is free.
Budget::Share take_one(Budget& places) {
  const auto granted = std::make_shared<std::promise<Budget::Share>>();
  places.acquire(1, [granted](Budget::Share place) { granted->set_value(std::move(place)); });
  return granted->get_future().get();
}

void set_option(const Descriptor& socket, int level, int name, int value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof value);
}

Descriptor listen_on(const std::string& address) {
  const std::size_t colon = address.rfind(':');
  const std::string port = address.substr(colon + 1);
  if (colon == std::string::npos || archive::parse_number(port).value_or(UINT64_MAX) > UINT16_MAX) {
    fail(Errc::invalid, "--listen must be HOST:PORT, not \"{}\"", address);
  }
  std::string host = address.substr(0, colon);
  std::erase_if(host, [](char c) { return c == '[' || c == ']'; });

  const addrinfo wanted{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), port.c_str(), &wanted, &found)) {
    fail(Errc::invalid, "cannot listen on {}: {}", address, ::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, ::freeaddrinfo);
  Descriptor socket(::socket(found->ai_family, SOCK_STREAM, 0));
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  // The cap stands for a link. The kernel would else take megabytes of each upload ahead of it.
  set_option(socket, SOL_SOCKET, SO_RCVBUF, 128 * 1024);
  if (::bind(socket.get(), found->ai_addr, found->ai_addrlen) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    fail_errno("cannot listen on " + address);
  }

  char bound_port[NI_MAXSERV] = {};
  ::getsockname(socket.get(), found->ai_addr, &found->ai_addrlen);
  ::getnameinfo(found->ai_addr, found->ai_addrlen, nullptr, 0, bound_port, sizeof bound_port, NI_NUMERICSERV);
  fmt::print("listening on {}:{}\n", address.substr(0, colon), bound_port);
  std::fflush(stdout);
  return socket;
}

void tune(const Descriptor& socket, std::uint64_t rate) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Behind a slow link, an upload that the kernel has swallowed whole would look stalled to its client.
  if (rate != 0 && rate < 50 * MiB) set_option(socket, SOL_SOCKET, SO_RCVBUF, 64 * KiB);
}

}  // namespace

void serve_for_ever(Service& service, const std::string& address, const TlsContext& tls) {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);

  const Descriptor listener = listen_on(address);
  Budget places(most_connections);
  net::Seats seats(8 * most_strangers);  // Strangers get an eighth of its seats.
  // Those that have lost their seats may be slow to end, and must not take the other places meanwhile.
  Budget unproven_places(2 * most_strangers);
  const auto serve = [&](Descriptor socket, const Budget::Share& /*place*/, Budget::Share unproven) {
    const auto seat = seats.enter([number = socket.get()] { ::shutdown(number, SHUT_RDWR); });
    Connection connection(Socket(std::move(socket), tls));
    service.serve(connection, [&] {
      seats.prove(seat, Owner::none);
      unproven.reset();
    });
    seats.leave(seat, Owner::none);
  };
  const auto accept_one = [&] {
    try {
      Budget::Share place = take_one(places);
      Budget::Share unproven = take_one(unproven_places);
      Descriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
      if (!socket) fail_errno("cannot accept a connection");
      tune(socket, service.conditions.link.rate());
      using Held = std::tuple<Descriptor, Budget::Share, Budget::Share>;
      start_detached(
          [&serve, held = std::make_shared<Held>(std::move(socket), std::move(place), std::move(unproven))] {
            std::apply(serve, std::move(*held));
          });
    } catch (const std::exception& error) {
      // Out of descriptors or threads: the connections that end will give some back.
      fmt::print(stderr, "cairn-object-service: {}\n", error.what());
      std::this_thread::sleep_for(100ms);
    }
  };
  // Starting a thread is slow on a busy machine, and a newcomer may be queued behind thousands of strangers.
  for (int more = 1; more < acceptors; ++more) {
    start_detached([&] {
      for (;;) accept_one();
    });
  }
  for (;;) accept_one();
}

}  // namespace cairn::object_service
