// Notices that other nodes cannot connect to this one, or exchange full packets with it, as behind a firewall
// or a wrong MTU. Its heartbeats get through all the same, so all would wait for it.
#pragma once

#include "node/common/resources.hpp"

namespace cairn::node {

/// Safe on many threads.
class ReachWatch {
 public:
  static constexpr const char* problem =
      "cannot be reached by other nodes, or not with full packets; check its firewall and MTU";

  ReachWatch(Resources& node, net::Router& router);

  void stop() { watch_.stop(); }
  bool unreachable() const { return unreachable_; }

 private:
  void look(const std::stop_token& stop);
  /// Asks nodes of other failure domains to call back, until one has got through or enough have not.
  bool none_gets_through(const std::stop_token& stop) const;

  Resources& node_;
  std::atomic<bool> unreachable_ = false;
  Instant due_;
  Watch watch_;
};

}  // namespace cairn::node
