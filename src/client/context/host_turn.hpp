// Ranks that far outnumber their cores all make slow headway together. Nothing is sent until all have
// compressed, and a restart begins with thousands of handshakes. So such ranks start a few at a time.
//
// A turn is a name among the host's abstract sockets, which the kernel frees when its holder dies. No byte
// passes through it, and every wait for it ends by itself. See journal/many-ranks.md.
#pragma once

#include <thread>

#include "base/ids.hpp"
#include "base/unshared_descriptor.hpp"
#include "net/network.hpp"

namespace cairn::client {

class HostTurn {
 public:
  enum class Work : std::uint8_t { packing, reading };

  /// No turn lasts longer. Whoever has seen none end in twice this time goes on without a turn.
  static constexpr Millis longest = 1s;
  /// How many have a turn at once, among those who work on one version and may use the same cores.
  static unsigned at_once(Work work);

  /// Waits, and meanwhile calls `waiting`, which may throw, at least ten times a second.
  HostTurn(net::Network& network, Work work, TxnId version, const std::function<void()>& waiting);

  /// A program may compute, or wait for other ranks, between its puts.
  void end_when_idle(net::Network& network, std::jthread& thread);
  bool had_to_wait() const { return had_to_wait_; }
  /// False if it went on without a turn.
  bool granted() const { return held_ != nullptr; }

 private:
  /// Once set, only a network thread looks inside.
  std::shared_ptr<std::optional<UnsharedDescriptor>> held_;
  bool had_to_wait_ = false;
};

/// Counts a rank among those that restart from one version on the same cores, for as long as it lives. They
/// leave their meeting together, so even the first to read knows of the others. Safe on many threads.
class HostCrowd {
 public:
  explicit HostCrowd(TxnId version);

  /// Whether they are more than two for each core.
  bool gathered() const;

 private:
  const std::string line_;
  const unsigned last_;
  std::optional<UnsharedDescriptor> place_;
  bool full_ = false;
};

}  // namespace cairn::client
