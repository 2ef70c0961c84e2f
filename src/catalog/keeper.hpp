// Every node has a keeper. It runs and supervises the node's catalog member if it has one, and together
// the keepers found the catalog, bring returning members back safely, and replace dead ones.
#pragma once

#include <memory>

#include "base/membership.hpp"
#include "catalog/catalog.hpp"
#include "net/rpc.hpp"

namespace cairn::catalog {

struct KeeperStatus {
  Incarnation incarnation = 0;    ///< 0 while it knows of no catalog.
  bool member = false;            ///< This node runs a voting member.
  bool full_strength = false;     ///< Five voting members (four of four nodes) are up and caught up.
  std::string problem;            ///< Why the catalog cannot be used from here. Empty if it can.
  bool needs_recovery = false;    ///< The nodes that answer prove that only `cairn recover` can help.
  std::vector<NodeId> seats;      ///< The nodes of the voters. Empty while they are changing.
  std::vector<NodeId> witnesses;  ///< Former voters' nodes that a lagging disk may need to hear.
};

class Keeper {
 public:
  /// Keeps its files in the node's folder, under catalog/. Adds its messages (types 200 to 299) to the
  /// router. `may_found` blocks, may throw, and says whether the archive awaits its first cluster.
  Keeper(const ClusterConfig& config, const AddressBook& book, NodeId self, net::Network& network,
         net::Router& router, std::function<bool()> may_found);
  /// Stops the member, which first hands on the lead if it has that. The network must have stopped first.
  ~Keeper();

  /// Call it once the node listens.
  void start();
  /// Does not block.
  KeeperStatus status() const;
  /// A handle with its own connections and term. It must not outlive the keeper.
  std::unique_ptr<Catalog> open();

  /// Makes a new, empty catalog of this incarnation on the nodes that answer, which must be at least three.
  /// Nodes that hold an older one set it aside, now or when they return. Blocks until the new one serves.
  /// No other call, on any node, may be given the same incarnation, even after this one has thrown.
  void refound(Incarnation incarnation, std::stop_token stop);

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace cairn::catalog
