#pragma once

#include <condition_variable>
#include <mutex>

#include "cli/bench/host.hpp"
#include "cli/bench/relay.hpp"
#include "net/rpc.hpp"

namespace cairn::cli::bench {

/// All hosts of a benchmark, as the leading process sees them. Whatever waits here throws as soon as a
/// worker or a host fails.
class Fleet {
 public:
  /// With an address, waits there until the plan's other hosts have joined.
  Fleet(const Plan& plan, const std::string& config, const std::optional<Address>& listen);

  /// Returns when the workers are due to start the step, all at the same moment.
  void start(Role role, Step step, VersionId version = 0, std::uint32_t attempt = 0);
  /// Waits until they are all done.
  Tally collect();
  Tally run(Role role, Step step, VersionId version = 0) {
    start(role, step, version);
    return collect();
  }
  void idle_until(Instant end);
  /// Tells the other hosts that the benchmark succeeded.
  void finish();

 private:
  struct Remote {
    std::uint32_t number = 0;
    std::string host;
    std::string name;  ///< For messages.
    Instant heard;
    Callback<Order> waiting;  ///< Empty while the host works on an order.
    Tally tally;
    bool closed = false;
  };

  void listen_on(const Address& address, const ClientConfig& config);
  void route(const std::shared_ptr<net::Peer>& peer, net::Incoming in, net::Respond respond);
  Welcome admit(const Join& join);
  Remote& caller();
  /// Whether all other hosts await an order, after waiting up to `limit` for that.
  bool remotes_ready(Millis limit);
  void broadcast(const Order& order);

  Plan plan_;
  Host local_;
  net::Router router_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<std::uint64_t, Remote> remotes_;  ///< By peer.
  std::uint64_t calling_peer_ = 0;
  Status failure_;

  std::optional<net::Network> network_;  ///< Last, so that its thread ends first.
};

}  // namespace cairn::cli::bench
