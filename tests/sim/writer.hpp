// One rank's part in one version. Stands for client::Writer.
#pragma once

#include "sim/flight.hpp"
#include "sim/rank.hpp"

namespace cairn::sim {

class Writer {
 public:
  struct Script {
    std::uint32_t segments = 1;
    bool stalls = false;
    bool aborts = false;  ///< At some moment, which may be after it has finished.
    Flaw flaw = Flaw::none;
    std::uint32_t shrink = 1;  ///< Divides the lengths of its segments.
  };

  Writer(World& world, Rank& rank, commit::Report report, const Script& script);

  /// What its caller was told. A process that died hears nothing.
  const std::optional<Errc>& outcome() const { return outcome_; }
  bool beginning() const { return !over() && !party_->verdict; }
  bool over() const { return outcome_ || !rank_.process.alive; }

 private:
  void advance();
  void write();
  void move_if_failed();
  void launch(std::set<NodeId> shunned = {});
  bool await_room(std::uint64_t wanted);
  void report_receipt(Keys& keys, bool early);
  void hand_in();
  void give_up(Status why);
  void conclude();
  void end(Errc outcome);
  commit::Writing& writing() { return *party_->report.writing; }

  World& world_;
  Rank& rank_;
  Script script_;
  Rank::Party* party_;
  Millis began_;
  const bool early_;  ///< It hands in a receipt while its last segment is on its way.
  const bool carries_keys_;
  std::map<NodeId, Millis> suspected_until_;
  client::Placer placer_;
  Millis busy_until_{0};
  Millis stop_waiting_at_ = Millis::max();

  Keys keys_;
  commit::Receipt receipt_;
  std::optional<SegmentNumber> sealed_;
  std::shared_ptr<Flight> flight_;
  std::uint64_t reported_ = 0;
  std::pair<std::uint64_t, Millis> keys_sent_{0, -1s};  ///< In which stay, and when.
  std::optional<Errc> outcome_;
};

}  // namespace cairn::sim
