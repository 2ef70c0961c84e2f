// `cairn recover` on one simulated node. Stands for node::Recoveries, around the real catalog::Recovery.
#pragma once

#include "catalog/proposer.hpp"
#include "sim/simulation.hpp"

namespace cairn::sim {

class CatalogHost;
struct CatalogCluster;

/// The archive's reservations and verdicts.
class Verdicts {
 public:
  enum class Verdict : std::uint8_t { undecided, won, voided };

  void reserve(Incarnation incarnation) { verdicts_[incarnation] = Verdict::undecided; }
  /// Returns whether that is now the verdict.
  bool create(Incarnation incarnation, Verdict verdict);
  /// As archive::settle_recoveries.
  Incarnation settle(Incarnation entered, const catalog::ArchiveQuestion& question);
  /// 0 if none has.
  Incarnation last_to_win() const;

 private:
  std::map<Incarnation, Verdict> verdicts_;
};

struct RecoveryOrder {
  std::function<Incarnation()> reserve;  ///< Gives the next number.
  Millis wait{0};                        ///< From the reservation to the promises.
  /// If not, only the nodes that are off at the reservation are named as stopped.
  bool names_every_node = false;
  std::function<catalog::Records(const catalog::Adopted&)> carry_over = &catalog::Adopted::records;
};

class RecoveryCommand {
 public:
  RecoveryCommand(CatalogCluster& cluster, RecoveryOrder order);

  /// Call it at each tick. Returns false once it has ended.
  bool advance(catalog::Proposer& proposer);

 private:
  bool reserve();
  bool decide(catalog::Proposer& proposer);

  CatalogCluster* cluster_;
  RecoveryOrder order_;
  Millis polls_until_;
  Millis resumes_at_{0};
  Incarnation incarnation_ = 0;
  catalog::Nodes stopped_;
  bool won_ = false;
};

}  // namespace cairn::sim
