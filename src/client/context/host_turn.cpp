#include "client/context/host_turn.hpp"

#include <poll.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/threads.hpp"

namespace cairn::client {
namespace {

constexpr Millis turn_poll = 100ms;
/// For a line that moves. Any program on the host can take these names.
constexpr Millis longest_line = 20s;
/// A thread is idle if it has not run for a twentieth of this time.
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

void watch_idleness(net::Network& network, const std::weak_ptr<std::optional<UnsharedDescriptor>>& turn,
                    clockid_t thread, Clock::duration worked) {
  network.schedule(idle_look, [=, &network] {
    const auto held = turn.lock();
    if (!held) return;
    const Clock::duration now = cpu_time(thread);
    if (now - worked >= idle_look / 20) return watch_idleness(network, turn, thread, now);
    held->reset();
  });
}

}  // namespace

unsigned HostTurn::at_once(Work work) { return usable_cores() * (work == Work::packing ? 2 : 8); }

HostTurn::HostTurn(net::Network& network, Work work, TxnId version, const std::function<void()>& waiting) {
  const std::string line = fmt::format("cairn/{}/{:x}/{:x}", static_cast<int>(work),
                                       static_cast<std::uint64_t>(version), hash_of_usable_cores());
  const unsigned places = at_once(work);
  const Instant last = after(longest_line);
  for (Instant limit = after(2 * longest); Clock::now() < limit;) {
    Descriptor socket = local_socket();
    for (unsigned place = 0; place < places; ++place) {
      if (!with_name(::bind, socket, line, place)) {
        if (errno == EADDRINUSE) continue;
        return;
      }
      ::listen(socket.get(), SOMAXCONN);
      held_ = std::make_shared<std::optional<UnsharedDescriptor>>(std::move(socket));
      network.schedule(longest, [turn = std::weak_ptr(held_)] {
        if (const auto held = turn.lock()) held->reset();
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
    if (::poll(&ended, 1, turn_poll.count()) > 0) limit = std::min(last, after(2 * longest));
  }
}

void HostTurn::end_when_idle(net::Network& network, std::jthread& thread) {
  if (clockid_t clock{}; pthread_getcpuclockid(thread.native_handle(), &clock) == 0)
    watch_idleness(network, held_, clock, cpu_time(clock));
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
