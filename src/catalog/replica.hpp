// The side of the protocol that only answers. Every node has one, whether it has a seat or not.
#pragma once

#include "catalog/history.hpp"
#include "catalog/store.hpp"
#include "catalog/tuning.hpp"
#include "catalog/witness.hpp"

namespace cairn::catalog {

/// One life of a node. It has no clock, and no I/O but the store's and the witness's.
class Replica {
 public:
  Replica(Life life, Store& store, Witness& witness, Sizes sizes = {});

  /// All that the reply shows is durable. Throws what the store throws.
  Reply answer(const Request& request, Millis now);
  /// If not, answer neither blocks nor throws.
  bool needs_disk(const Request& request) const;

  /// The coordinator or candidate that it has heard last.
  std::optional<NodeId> heard() const { return heard_ ? std::optional(heard_->node) : std::nullopt; }
  Millis silence(Millis now) const { return now - heard_at_; }
  /// Takes that one's signs.
  void note(Signs signs) {
    if (heard_) heard_->signs = signs;
  }
  /// That one's connection has been reset, so nobody need wait for it.
  void hang_up() { heard_.reset(); }

 private:
  bool grant(const Promise& promise);
  bool grant(const Append& append);
  bool grant(const Copy& copy);
  bool grant(const Check& check);
  bool grant(const Found& found);
  /// Polls, reads and releases change nothing on disk.
  bool grant(const auto&) { return true; }

  /// Runs `write`, which stores a state or a note that brings this node up to date.
  void witness(const Head& latest, const auto& write);
  void install(const Head& head);
  bool is_news(const Check& check) const;
  void listen(const Request& request, Millis now);
  bool holds(const Ballot& ballot) const { return store_.state().promised == ballot; }

  Life life_;
  Store& store_;
  Witness& witness_;
  std::optional<Stamp> remembered_;
  Sizes sizes_;
  bool steady_ = false;
  bool proven_ = false;
  History history_;
  std::optional<CopyPosition> copied_;
  std::optional<Heard> heard_;
  Millis heard_at_{0};
};

}  // namespace cairn::catalog
