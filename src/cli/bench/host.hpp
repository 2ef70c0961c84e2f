#pragma once

#include <sys/types.h>

#include <map>

#include "base/file.hpp"
#include "cli/bench/plan.hpp"

namespace cairn::cli::bench {

/// The worker processes of one host: its even part of each role. Use it from the main thread only, since
/// a worker is killed when the thread that started it ends.
class Host {
 public:
  /// Throws Invalid if this host cannot read the plan's data, or cannot hold its part.
  Host(Plan plan, std::uint32_t number, std::string config);
  /// Kills the workers that are left.
  ~Host();
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  /// Passes the order on. The previous one must be done.
  void start(const Order& order);
  /// Takes in answers for up to `limit`, and returns early if that completes the order. Throws if a worker
  /// of any role failed or died, unless a writer died during a write and Plan::faults allows that.
  void watch(Millis limit);
  bool done() const { return awaited_ == 0; }
  /// All answers since start.
  const Tally& tally() const { return tally_; }

 private:
  struct Worker {
    Role role;
    std::uint32_t index;
    pid_t process;
    Descriptor socket;
    bool busy = false;  ///< With the current order.
  };

  /// The first worker of the role on that host.
  std::uint32_t first_on(std::uint32_t host, Role role) const;
  void hire_missing(Role role);
  void hire(Role role, std::uint32_t index);
  void hear(int socket);

  Plan plan_;
  std::uint32_t number_;
  std::string config_;
  Descriptor events_;
  std::map<int, Worker> workers_;  ///< By socket.
  Order order_;
  std::size_t awaited_ = 0;
  Tally tally_;
};

}  // namespace cairn::cli::bench
