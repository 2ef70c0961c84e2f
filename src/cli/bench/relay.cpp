#include "cli/bench/relay.hpp"

#include <atomic>
#include <thread>

#include "cli/bench/host.hpp"
#include "client/launch/self.hpp"
#include "net/rpc.hpp"

namespace cairn::cli::bench {
namespace {

constexpr Millis beat = 200ms;

class Relay {
 public:
  Relay(const Address& leader, const ClientConfig& config)
      : name_(to_string(leader)),
        network_(bench_secret(config), 1, config.tls),
        channel_(network_.connect(
            leader, {.on_broken = [this](const Status&) { ++breaks_; }, .waits_forever = true})) {}
  ~Relay() { network_.stop(); }

  Welcome join(Millis timeout) {
    for (const Instant deadline = after(timeout);; std::this_thread::sleep_for(beat)) {
      auto welcome = net::start(*channel_, Join{relay_version, client::own_host()}, timeout).get();
      if (welcome.ok()) {
        breaks_ = 0;
        timeout_ = welcome.value().plan.timeout;
        keep_alive();
        return welcome.value();
      }
      if (welcome.code() != Errc::unavailable || Clock::now() > deadline) {
        fail(welcome.code(), "cannot join a benchmark at {}: {}", name_, welcome.failure().message);
      }
    }
  }

  void serve(Host& host) {
    for (Tally tally;;) {
      auto next = net::start(*channel_, NextOrder{tally}, Millis::max());
      while (next.wait_for(beat) != std::future_status::ready) {
        host.watch(0ms);
        check_leader();
      }
      Order order = reply_of(next.get());
      if (order.step == Step::finish) return;
      // Clocks drift, so each untimed step measures them anew for the timed one that follows.
      if (order.step == Step::hire || order.step == Step::generate) compare_clocks();
      order.clock_offset = clock_offset_;
      for (host.start(order); !host.done(); host.watch(beat)) check_leader();
      tally = host.tally();
      tally.most_clock_error_ns = clock_error_ns_;
    }
  }

  /// If this does not arrive, the closed connection tells the leader instead.
  void give_up(const Status& cause) { net::start(*channel_, GiveUp{cause}, 2s).wait(); }

 private:
  void keep_alive() {
    net::call(*channel_, ReadClock{}, Millis::max(), [this](const Result<Stamp>& reply) {
      if (reply.ok()) network_.schedule(beat, [this] { keep_alive(); });
    });
  }

  [[noreturn]] void lose_leader() const {
    fail(Errc::unavailable, "the benchmark at {} failed or cannot be reached; see its output", name_);
  }

  void check_leader() const {
    if (breaks_ > 0 || channel_->silence() > timeout_) lose_leader();
  }

  template <class Reply>
  Reply reply_of(Result<Reply> reply) const {
    if (!reply.ok()) lose_leader();
    return reply.value();
  }

  /// The leader read its clock at some time during the round trip, so the shortest trip tells the most.
  void compare_clocks() {
    clock_error_ns_ = std::numeric_limits<std::uint64_t>::max();
    for (int trip = 0; trip < 16; ++trip) {
      const Stamp sent = stamp_now();
      const Stamp theirs = reply_of(net::start(*channel_, ReadClock{}, timeout_).get());
      const std::uint64_t half_trip = (stamp_now() - sent) / 2;
      if (half_trip >= clock_error_ns_) continue;
      clock_error_ns_ = half_trip;
      clock_offset_ = theirs - (sent + half_trip);
    }
  }

  std::string name_;
  std::atomic<unsigned> breaks_ = 0;
  net::Network network_;
  std::shared_ptr<net::Channel> channel_;
  Millis timeout_{0};
  std::uint64_t clock_offset_ = 0;
  std::uint64_t clock_error_ns_ = 0;
};

}  // namespace

void join(const Address& leader, const std::string& config, Millis timeout) {
  Relay relay(leader, load_client_config(config));
  const Welcome welcome = relay.join(timeout);
  fmt::print(stderr, "joined run {} as host {} of {}\n", welcome.plan.run, welcome.host, welcome.plan.hosts);
  std::optional<Host> host;  // Outside the try, so that the leader hears the cause before the ranks die.
  try {
    relay.serve(host.emplace(welcome.plan, welcome.host, config));
  } catch (...) {
    relay.give_up(current_failure());
    throw;
  }
}

}  // namespace cairn::cli::bench
