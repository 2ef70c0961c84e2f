#include "sim/catalog/recovery_command.hpp"

#include "sim/catalog/host.hpp"

namespace cairn::sim {

using namespace catalog;

bool Verdicts::create(Incarnation incarnation, Verdict verdict) {
  Verdict& held = verdicts_.at(incarnation);
  if (held == Verdict::undecided) held = verdict;
  return held == verdict;
}

Incarnation Verdicts::last_to_win() const {
  Incarnation last = 0;
  for (const auto& [incarnation, verdict] : verdicts_) last = verdict == Verdict::won ? incarnation : last;
  return last;
}

Incarnation Verdicts::settle(Incarnation entered, const ArchiveQuestion& question) {
  const Incarnation highest = std::max(entered, last_to_win());
  for (const auto& [incarnation, verdict] : verdicts_) {
    if (question.overrule && highest <= question.own && incarnation > question.own)
      create(incarnation, Verdict::voided);
  }
  return highest;
}

RecoveryCommand::RecoveryCommand(CatalogCluster& cluster, RecoveryOrder order)
    : cluster_(&cluster),
      order_(std::move(order)),
      polls_until_(cluster.simulation.now() + 4 * timing::call) {}

bool RecoveryCommand::advance(Proposer& proposer) {
  Simulation& simulation = cluster_->simulation;
  Recovery& recovery = proposer.recovery().value();
  if (simulation.now() < resumes_at_) return true;
  switch (recovery.stage()) {
    case Recovery::Stage::polling:
      return simulation.now() < polls_until_;
    case Recovery::Stage::polled:
      if (incarnation_ == 0) return reserve();
      recovery.ask_promises(incarnation_, stopped_, proposer.calls());
      return true;
    case Recovery::Stage::adopted:
      return decide(proposer);
    case Recovery::Stage::installed:
      ++simulation.counts["recoveries installed"];
      return false;
    case Recovery::Stage::failed:
      simulation.trace("recovery {} fails: {}", incarnation_, recovery.failure().message);
      ++simulation.counts["recoveries refused"];
      return false;
    default:
      return true;
  }
}

bool RecoveryCommand::reserve() {
  if (!cluster_->ask_archive()) return false;
  incarnation_ = order_.reserve();
  cluster_->verdicts.reserve(incarnation_);
  cluster_->oracle.reserved(incarnation_, !order_.names_every_node);
  for (const CatalogHost* host : cluster_->hosts) {
    if (order_.names_every_node || !host->process.alive) stopped_.insert(host->id);
  }
  cluster_->simulation.trace("recovery {} is reserved", incarnation_);
  resumes_at_ = cluster_->simulation.now() + order_.wait;
  return true;
}

bool RecoveryCommand::decide(Proposer& proposer) {
  Simulation& simulation = cluster_->simulation;
  if (won_) {
    Records records = order_.carry_over(proposer.recovery()->take_adopted());
    cluster_->oracle.installs(incarnation_, records);
    proposer.recovery()->install(std::move(records), proposer.calls());
    return true;
  }
  if (!cluster_->ask_archive()) return false;
  won_ = cluster_->verdicts.create(incarnation_, Verdicts::Verdict::won);
  simulation.trace("recovery {} {}", incarnation_, won_ ? "has won" : "is void");
  if (!won_) ++simulation.counts["recoveries made void"];
  resumes_at_ = simulation.now() + simulation.random.between(0ms, 100ms);
  return won_;
}

}  // namespace cairn::sim
