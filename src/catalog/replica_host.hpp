// Runs a node's replica on its own thread, and begins a new life whenever its store fails.
#pragma once

#include <atomic>
#include <filesystem>

#include "base/threads.hpp"
#include "catalog/replica.hpp"
#include "catalog/witness_file.hpp"
#include "net/rpc.hpp"

namespace cairn::catalog {

class ReplicaHost final : private Witness {
 public:
  /// Adds the catalog's message to the router. Throws Refused if the store has a newer format.
  ReplicaHost(const ClusterConfig& config, NodeId self, net::Router& router);

  /// Why the store cannot be used. Empty if it can.
  std::string trouble() const;
  /// How many calls other nodes have made.
  std::uint64_t times_called() const { return times_called_; }
  /// A caller's connection has ended.
  void disconnected(std::uint64_t peer);
  /// Its own node's poll, with no trip through the network. Empty if that would have to wait.
  std::optional<Reply> poll();

 private:
  void receive(Request request, net::Call<Request> call);
  Result<Reply> answer(const Request& request, const std::shared_ptr<net::Peer>& from);
  /// The same with a replica, which also gets its leader's signs.
  Reply consult(const Request& request, const std::shared_ptr<net::Peer>& from);
  std::optional<Remembered> recall() const override;
  void keep(const Remembered& states) override;
  void begin_life();
  void end_life(const Status& cause);

  const NodeId self_;
  const std::filesystem::path folder_;
  std::atomic<std::uint64_t> times_called_ = 0;
  std::atomic<std::uint64_t> leader_id_ = 0;  ///< That of `leader_`.
  std::atomic<std::uint64_t> ended_id_ = 0;   ///< The last of those that has ended.

  // These belong to the thread while anything is queued, and are otherwise guarded by the mutex.
  WitnessFile memory_;
  std::unique_ptr<Store> store_;
  std::optional<Replica> replica_;
  Instant next_life_;
  std::shared_ptr<net::Peer> leader_;  ///< The connection of the node that the replica has heard last.

  mutable std::mutex mutex_;
  std::size_t queued_ = 0;
  std::string trouble_;
  Pool thread_{1};
};

}  // namespace cairn::catalog
