// A rank that restarts a few megabytes wants one shard from each of dozens of nodes, and a handshake costs a
// node as much as that shard. So where ranks far outnumber their cores, a few of them read for the rest.
// Two such proxies are a team, in which each asks half of the nodes.
//
// It serves only processes with its own user and credential, and only their first tries. They check every
// byte, and after any failure ask the nodes themselves. See journal/restart-at-scale.md.
#pragma once

#include "client/cluster/links.hpp"
#include "client/cluster/protocol.hpp"

namespace cairn::client {

/// Safe on many threads.
class HostProxy {
 public:
  /// Reaches proxies of those who read this version on the same `cores`. If one is lacking, this process
  /// becomes it, and stays so after this object has gone. It then holds up to `memory_bytes` for them.
  HostProxy(Links& links, TxnId version, std::size_t memory_bytes, unsigned cores = usable_cores());

  /// False for good once one of them has ended, or has been silent for seconds, and before a call fails of
  /// that.
  bool usable() const { return !*broken_; }
  /// Like Links::call on the lane for bulk reads.
  void call(NodeId node, const protocol::ReadShard& request, Wait wait, Callback<Buffer> then,
            Buffer reply_place, const std::stop_token& stop);

 private:
  Links& links_;
  const std::shared_ptr<std::atomic<bool>> broken_ = std::make_shared<std::atomic<bool>>();
  std::vector<std::shared_ptr<net::Channel>> team_;
};

}  // namespace cairn::client
