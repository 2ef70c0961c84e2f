#include "client/context/host_turn.hpp"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <thread>

#include "base/threads.hpp"

namespace cairn::client {
namespace {

constexpr Millis turn_poll = 100ms;
/// Whoever has seen no turn end for so long goes on without one.
constexpr Millis longest_standstill = 2s;
/// For a line that moves. Any program on the host can take these names.
constexpr Millis longest_line = 20s;
constexpr Millis idle_look = 20ms;

Descriptor local_socket() {
  return Descriptor(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
}

/// `call` is bind or connect.
bool with_name(const auto& call, const Descriptor& socket, const std::string& line, unsigned place) {
  sockaddr_un name{.sun_family = AF_UNIX};
  const char* end = fmt::format_to_n(name.sun_path + 1, sizeof name.sun_path - 1, "{}/{}", line, place).out;
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&name),
              end - reinterpret_cast<const char*>(&name)) == 0;
}

}  // namespace

unsigned HostTurn::at_once(Work work) { return usable_cores() * (work == Work::packing ? 4 : 8); }

HostTurn::HostTurn(net::Network& network, Work work, TxnId version, const std::function<void()>& waiting) {
  const std::string line = fmt::format("cairn/{}/{:x}/{:x}", static_cast<int>(work),
                                       static_cast<std::uint64_t>(version), hash_of_usable_cores());
  const unsigned places = at_once(work);
  const Instant last = after(longest_line);
  for (Instant limit = after(longest_standstill); Clock::now() < limit;) {
    Descriptor socket = local_socket();
    for (unsigned place = 0; place < places; ++place) {
      if (!with_name(::bind, socket, line, place)) {
        if (errno == EADDRINUSE) continue;
        return;
      }
      ::listen(socket.get(), SOMAXCONN);
      held_ = std::make_shared<Held>();
      held_->name.emplace(std::move(socket));
      network.schedule(longest(work), [turn = std::weak_ptr(held_)] {
        if (const auto held = turn.lock()) held->name.reset();
      });
      return;
    }
    had_to_wait_ = true;
    waiting();
    if (!with_name(::connect, socket, line, random_u64() % places)) {
      std::this_thread::sleep_for(1ms);  // Its holder has just come or gone.
      continue;
    }
    // The holder accepts nobody, so this connection ends with its turn.
    pollfd ended{.fd = socket.get()};
    if (::poll(&ended, 1, turn_poll.count()) > 0) limit = std::min(last, after(longest_standstill));
  }
}

void HostTurn::watch(net::Network& network, const std::weak_ptr<Held>& turn, std::function<bool()> idle) {
  network.schedule(idle_look, [&network, turn, idle = std::move(idle)] {
    const auto held = turn.lock();
    if (!held || held->passed_on || !held->name) return;
    idle() ? held->name.reset() : watch(network, turn, idle);
  });
}

std::shared_ptr<void> HostTurn::pass_on() {
  if (held_) held_->passed_on = true;
  return std::move(held_);
}

HostCrowd::HostCrowd(TxnId version)
    : line_(
          fmt::format("cairn/crowd/{:x}/{:x}", static_cast<std::uint64_t>(version), hash_of_usable_cores())),
      last_(2 * usable_cores()) {
  Descriptor socket = local_socket();
  for (unsigned place = 0; place <= last_; ++place) {
    if (with_name(::bind, socket, line_, place)) {
      ::listen(socket.get(), 0);
      place_.emplace(std::move(socket));
      return;
    }
    if (errno != EADDRINUSE) return;
  }
  full_ = true;
}

bool HostCrowd::gathered() const {
  if (full_) return true;
  const Descriptor socket = local_socket();
  return with_name(::connect, socket, line_, last_) || errno == EAGAIN;
}

}  // namespace cairn::client
