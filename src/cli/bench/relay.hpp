// The calls that a joining host makes to the leading one. A host is known by its connection.
#pragma once

#include "base/config.hpp"
#include "base/result.hpp"
#include "cli/bench/plan.hpp"

namespace cairn::cli::bench {

/// What the hosts of one benchmark, which all have the same credential, prove to each other.
inline std::string bench_secret(const ClientConfig& config) { return "bench " + config.secret; }

/// Rises whenever hosts with different programs would disagree on a plan, an order or a block's bytes.
constexpr std::uint32_t relay_version = 2;

struct Welcome {
  Plan plan;
  std::uint32_t host = 0;
};

struct Join {
  static constexpr std::uint16_t type = 0xbe01;
  using Reply = Welcome;
  std::uint32_t version = 0;
  std::string name;
};

/// Also serves as a sign of life.
struct ReadClock {
  static constexpr std::uint16_t type = 0xbe02;
  using Reply = Stamp;
};

/// Hands in the previous order's tally. The reply comes when there is another order.
struct NextOrder {
  static constexpr std::uint16_t type = 0xbe03;
  using Reply = Order;
  Tally tally;
};

struct GiveUp {
  static constexpr std::uint16_t type = 0xbe04;
  using Reply = Done;
  Status cause;
};

/// Runs this host's part of the benchmark that is led from `leader`. Throws unless the whole benchmark
/// succeeds. `timeout` bounds the wait for the leader to appear.
void join(const Address& leader, const std::string& config, Millis timeout);

}  // namespace cairn::cli::bench
