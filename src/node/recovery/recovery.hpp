// `cairn recover`, on the node that takes the command.
#pragma once

#include "catalog/catalog.hpp"
#include "node/hosts/relay_host.hpp"
#include "node/identity/own_archive.hpp"
#include "node/recovery/folder_mounts.hpp"
#include "node/recovery/waits.hpp"

namespace cairn::node {

class Recoveries {
 public:
  Recoveries(Resources& node, OwnArchive& archive, catalog::Catalog& catalog, const RelayHost& relay,
             FolderMounts& mounts, net::Router& router);

  /// Ends the recoveries that came over this connection.
  void disconnected(std::uint64_t peer);
  /// Call it often. Each member of a catalog that serves makes void any recovery that other nodes have begun
  /// on its archive.
  void guard();
  void stop();

 private:
  protocol::Recovered recover(const protocol::Recover& request, const std::stop_token& stop);
  void try_recovery(const protocol::Recover& request, const std::stop_token& stop);
  bool catalog_answers(const std::stop_token& stop);
  bool is_lost(Millis least_wait, const std::stop_token& stop);
  bool replace_catalog(const std::set<NodeId>& named, const std::stop_token& stop);
  bool decide(Incarnation next, catalog::Nodes stopped, const std::stop_token& stop);

  Resources& node_;
  OwnArchive& archive_;
  catalog::Catalog& catalog_;
  const RelayHost& relay_;
  FolderMounts& mounts_;
  const RecoveryWaits waits_ = RecoveryWaits::from_environment();

  std::mutex mutex_;
  std::map<std::uint64_t, std::stop_source> commands_;  ///< By connection.
  std::atomic<Instant> next_guard_{};
  protocol::Recovered done_;  ///< By the tries of the last command, and not yet reported.
  Incarnation settled_ = 0;   ///< The guard has dealt with the reservations up to this one.
  Pool guard_thread_{1};
  Pool thread_{1};
};

}  // namespace cairn::node
