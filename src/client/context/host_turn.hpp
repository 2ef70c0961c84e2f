// Ranks that far outnumber their cores all make slow headway together. Nothing is sent until all have
// compressed, and a restart begins with thousands of handshakes. So such ranks start a few at a time.
// A writer's turn lasts until its first segment is stored. So the later ones wait where that costs least, and
// learn what limits their host while they can still choose a codec. See journal/weak-hosts.md.
//
// A turn is a name among the host's abstract sockets, which the kernel frees when its holder dies. No byte
// passes through it, and every wait for it ends by itself. See journal/many-ranks.md.
#pragma once

#include <atomic>

#include "base/ids.hpp"
#include "base/unshared_descriptor.hpp"
#include "net/network.hpp"

namespace cairn::client {

class HostTurn {
 public:
  enum class Work : std::uint8_t { packing, reading };

  /// No turn lasts longer.
  static constexpr Millis longest(Work work) { return work == Work::packing ? 5s : 1s; }
  /// How many have a turn at once, among those who work on one version and may use the same cores.
  static unsigned at_once(Work work);

  /// Waits, and meanwhile calls `waiting`, which may throw, at least ten times a second.
  HostTurn(net::Network& network, Work work, TxnId version, const std::function<void()>& waiting);

  /// A program may compute, or wait for other ranks, between its puts. `idle` is asked on a network thread.
  void end_when_idle(net::Network& network, std::function<bool()> idle) {
    watch(network, held_, std::move(idle));
  }
  /// The turn then lasts as long as the result, however idle its rank is.
  std::shared_ptr<void> pass_on();
  bool had_to_wait() const { return had_to_wait_; }
  /// False if it went on without a turn.
  bool granted() const { return held_ != nullptr; }

 private:
  struct Held {
    std::optional<UnsharedDescriptor> name;  ///< Once it is set, only a network thread looks at it.
    std::atomic<bool> passed_on = false;
  };

  static void watch(net::Network& network, const std::weak_ptr<Held>& turn, std::function<bool()> idle);

  std::shared_ptr<Held> held_;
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
