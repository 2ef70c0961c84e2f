// Shows what a disk or link can do. It is filled up with bytes of no meaning, until it has moved a given
// amount with its real work, or a short time has passed.
#pragma once

#include "base/gauge.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

/// Safe on many threads.
class Trials {
 public:
  enum class Outcome : std::uint8_t { well, like_its_peers, slow, unknown };

  Trials(Resources& node, net::Router& router);

  /// Connects to the peers ahead of a trial.
  void prepare() { partners(); }
  /// The way is slow if it fails to double that rate in two trials, while a peer's does `slow_factor` times
  /// that. So a crowded host, or a stall of what all share, is nobody's fault. `again` is for one that has
  /// been found slow.
  Outcome compare(Way way, std::uint64_t bytes_per_s, bool again);
  void stop();

 private:
  static constexpr unsigned disk_threads = 8;

  struct Goal;
  enum class Manner : std::uint8_t { plain, gentle, as_peer };
  using Channels = std::vector<std::shared_ptr<net::Channel>>;

  Channels partners();
  /// How many of those bytes the way fails to move in a trial.
  std::uint64_t shortfall(Way way, std::uint64_t bytes, Manner manner = Manner::plain);
  bool passes(Way way, std::uint64_t bytes) { return shortfall(way, bytes) == 0; }
  void fill_disks(Goal& goal);
  static void fill_link(const std::shared_ptr<Goal>& goal, const std::shared_ptr<net::Channel>& partner,
                        std::size_t bytes);

  Resources& node_;
  /// What a peer must move, by the way's first trial. A way has one trial of its own at a time.
  std::array<std::uint64_t, all_ways.size()> peers_bytes_{};
  std::mutex mutex_;
  std::map<NodeId, std::shared_ptr<net::Channel>> partners_;
  Pool disk_fillers_{disk_threads, Pool::Start::when_needed};
  Pool for_peers_{2, Pool::Start::when_needed};
};

}  // namespace cairn::node
