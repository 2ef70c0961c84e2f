// A node serves without a disk that it has had, as that may have been replaced. But it may only be mounted
// late, so until repair has made up for it, the node names it, watches for it, and holds up `cairn recover`.
#pragma once

#include "node/hosts/relay_host.hpp"
#include "node/identity/own_disks.hpp"

namespace cairn::node {

class MissingDisks {
 public:
  MissingDisks(Resources& node, OwnDisks& disks, const RelayHost& relay, net::Router& router);

  /// For the node's status.
  std::vector<std::string> problems() const;
  /// Whether one has been mounted, or another folder or disk over one in use, which the node can use only by
  /// starting again.
  bool returned() const { return returned_; }
  void stop();

 private:
  bool awaits_a_disk() const { return node_.misses_disk || !disks_.unmounted().empty(); }
  void forget();
  void look(const std::stop_token& stop);

  Resources& node_;
  OwnDisks& disks_;
  const RelayHost& relay_;
  std::atomic<bool> returned_ = false;
  Pool checks_{1};
  Pool marks_{1};
  Watch watch_{node_.watches, 0ms, std::bind_front(&MissingDisks::look, this), [this] { return !returned_; }};
};

}  // namespace cairn::node
