// Runs the coordinator whenever this node has won a term of the catalog, and otherwise finds the node that
// has.
#pragma once

#include "catalog/catalog.hpp"
#include "commit/versions/crowd.hpp"
#include "node/hosts/archive_errands.hpp"
#include "node/hosts/relay_host.hpp"
#include "node/hosts/term_host.hpp"
#include "node/identity/own_archive.hpp"
#include "upgrade/comparison.hpp"

namespace cairn::node {

class CoordinatorHost {
 public:
  CoordinatorHost(Resources& node, OwnArchive& archive, catalog::Catalog& catalog, RelayHost& relay,
                  MapStore& registry, net::Router& router);

  void start() {
    thread_ = start_thread([this](const std::stop_token& stop) { run(stop); });
  }
  void stop() {
    thread_ = {};
    errands_.stop();
    old_members_.stop();
  }

  /// Has another node take the role, if this one holds it. Waits a second or so at most.
  void hand_over();
  /// The same, and it will not take the role again.
  void step_down() {
    catalog_.withdraw();
    hand_over();
  }

  void disconnected(std::uint64_t peer);
  /// Why this node is out of touch with a coordinator, as far as it knows.
  std::string problem() const;
  std::string notice() const { return old_members_.notice(); }
  const monitor::Metrics& metrics() const { return metrics_; }

 private:
  void run(const std::stop_token& stop);
  void find_coordinator();
  void hold(const catalog::Claim& claim, const std::stop_token& stop);
  void ask(commit::Ask ask, std::uint64_t peer, Callback<commit::Answer> reply);
  void pass_on(NodeId coordinator, const commit::Ask& question, Callback<commit::Answer> reply);
  void pass_on_crowd();
  std::shared_ptr<TermHost> term() const;

  Resources& node_;
  OwnArchive& archive_;
  catalog::Catalog& catalog_;
  RelayHost& relay_;
  MapStore& registry_;
  ArchiveErrands errands_;
  upgrade::Comparison old_members_;
  monitor::Metrics metrics_;

  mutable std::mutex mutex_;
  std::shared_ptr<TermHost> term_;
  commit::MapNews news_;
  commit::Crowd crowd_;
  std::string trouble_;  ///< Why its last term ended, unless it has followed another node since.
  std::jthread thread_;
};

}  // namespace cairn::node
