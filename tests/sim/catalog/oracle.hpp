// Knows every state of the catalog that any node has proposed, and throws Violation if a disk or an answer
// contradicts them. It sees only messages, disks and answers, and counts no votes.
#pragma once

#include "catalog/proposer.hpp"
#include "sim/catalog/memory_store.hpp"
#include "sim/simulation.hpp"

namespace cairn::sim {

/// A write was lost, or a stamp names two states.
struct Divergence : Violation {
  catalog::Ballot ballot;  ///< The election that is to blame, if one is.
};

std::string text_of(const catalog::Stamp& stamp);
std::string text_of(const catalog::Head& head);

class CatalogOracle {
 public:
  explicit CatalogOracle(Simulation& simulation) : simulation_(simulation) {}

  void sent(const catalog::Request& request);
  /// The records must be those of the stamp, byte for byte.
  void stored(NodeId node, const CatalogDisk& disk) const;
  /// `born_after` was the latest acknowledged state when the replica's life began. What it calls steady or
  /// proven must lie above that, or it may lack what an earlier life stored.
  static void replied(NodeId node, const catalog::Reply& reply, const catalog::Stamp& born_after);

  /// If every node that is called stopped is off now, no write from now on may be lost to this recovery.
  void reserved(Incarnation incarnation, bool truthful);
  /// The records of its first state.
  void installs(Incarnation incarnation, const catalog::Records& records) {
    first_records_[incarnation] = records;
  }

  // What a proposer tells its own node.
  void claimed(NodeId node, const catalog::Claim& claim);
  void loaded(const catalog::Claim& claim, const catalog::Records& records) const;
  /// A write or a confirmation begins.
  void submitted(NodeId node, const catalog::Claim& claim, const std::vector<catalog::Change>& changes);
  void succeeded(NodeId node);

  /// The latest state that has been acknowledged, in the latest incarnation that has any.
  const catalog::Head& latest() const;
  /// How many ballots have had a winner.
  std::size_t ballots_won() const { return ballots_won_; }

  /// For many old disks at once, which may lose writes and reuse stamps. It then sees and demands nothing.
  bool blind = false;
  /// Gets each write once it is known to be acknowledged, in order.
  std::function<void(Incarnation, const std::vector<catalog::Change>&)> on_acknowledged;

 private:
  struct State {
    catalog::Write write;
    std::shared_ptr<const catalog::Records> records;
    Incarnation reserved = 0;  ///< The last that was, when it was proposed.
  };

  struct Writer {
    catalog::Stamp proposed;  ///< The last write that it sent.
    catalog::Stamp before;    ///< The same, when its operation began.
    std::vector<catalog::Change> changes;
    bool deposed = false;  ///< A later term had been acknowledged by then.
  };

  void propose(NodeId node, const catalog::Write& write);
  /// Every state above `as_of` must hold that write. One between the two need not: a write that reached few
  /// disks in its own ballot is acknowledged only with the first write of a later one.
  void acknowledge(const catalog::Stamp& stamp, const catalog::Stamp& as_of);
  void demand_within(const catalog::Stamp& later, const catalog::Stamp& acknowledged) const;
  void demand_kept(const catalog::Stamp& first, const catalog::Stamp& acknowledged) const;
  const catalog::Stamp* last_acknowledged(Incarnation incarnation) const;
  const catalog::Write& write_of(const catalog::Stamp& stamp) const { return states_.at(stamp).write; }

  Simulation& simulation_;
  std::map<catalog::Stamp, State> states_;
  std::map<catalog::Stamp, catalog::Stamp> acknowledged_;  ///< And as of which stamp.
  std::map<Term, catalog::Stamp> claims_;
  std::map<NodeId, Writer> writers_;
  std::size_t ballots_won_ = 0;
  Incarnation reserved_ = 0;
  std::set<Incarnation> truthful_;
  std::map<Incarnation, catalog::Records> first_records_;
};

}  // namespace cairn::sim
