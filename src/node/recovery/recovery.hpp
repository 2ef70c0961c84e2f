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
  void stop();

 private:
  protocol::Recovered recover(const protocol::Recover& request, const std::stop_token& stop);
  void try_recovery(const protocol::Recover& request, const std::stop_token& stop);
  bool catalog_answers(const std::stop_token& stop);
  bool is_lost(const std::function<bool()>& may_end, const std::stop_token& stop);
  bool replace_catalog(const protocol::Recover& request, const std::stop_token& stop);
  bool decide(Incarnation next, const protocol::Recover& request, const std::stop_token& stop);

  Resources& node_;
  OwnArchive& archive_;
  catalog::Catalog& catalog_;
  const RelayHost& relay_;
  FolderMounts& mounts_;
  const RecoveryWaits waits_ = RecoveryWaits::from_environment();

  std::mutex mutex_;
  std::map<std::uint64_t, std::stop_source> commands_;  ///< By connection.
  protocol::Recovered done_;     ///< By the tries of the last command, and not yet reported.
  std::string original_report_;  ///< Likewise.
  Pool thread_{1};
};

}  // namespace cairn::node
