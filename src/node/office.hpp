// Stands for coordinator when there is none, and holds the role while the catalog lets it. Safety rests on
// the catalog's term alone; the rest only keeps nodes from deposing a coordinator that is doing its job.
#pragma once

#include "catalog/keeper.hpp"
#include "node/relay_host.hpp"
#include "node/term.hpp"

namespace cairn::node {

class Office {
 public:
  Office(Resources& node, catalog::Keeper& keeper, RelayHost& relay, Registry& registry, net::Router& router);

  void start() {
    thread_ = start_thread([this](const std::stop_token& stop) { run(stop); });
  }
  void stop() { thread_ = {}; }

  /// Has another node take the role, if this one holds it. Waits a second or so at most.
  void hand_over();
  /// The same, and it will not take the role again.
  void step_down() {
    stepped_down_ = true;
    hand_over();
  }

  void disconnected(std::uint64_t peer);
  /// Why this node is out of touch with a coordinator, as far as it knows.
  std::string problem() const;
  const monitor::Metrics& metrics() const { return metrics_; }

 private:
  void run(const std::stop_token& stop);
  /// The office to be claimed, if no one answers for it.
  std::optional<catalog::Office> find_vacancy(catalog::Catalog& catalog, const std::stop_token& stop);
  bool eligible() const { return !stepped_down_ && registry_.tenure() == Tenure::active; }
  void hold(catalog::Catalog& catalog, const catalog::Office& vacant, const std::stop_token& stop);
  void ask(commit::Ask ask, Callback<commit::Answer> reply);
  std::shared_ptr<TermHost> term() const;

  Resources& node_;
  catalog::Keeper& keeper_;
  RelayHost& relay_;
  Registry& registry_;

  std::atomic<bool> stepped_down_ = false;
  std::atomic<Term> offered_ = 0;  ///< The term whose holder has asked this node to take over.
  monitor::Metrics metrics_;

  mutable std::mutex mutex_;
  std::optional<Term> claimed_;  ///< From just before the claim until the term ends.
  std::shared_ptr<TermHost> term_;
  std::string trouble_;
  std::jthread thread_;
};

}  // namespace cairn::node
