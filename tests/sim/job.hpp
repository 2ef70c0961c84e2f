// One launch of an application: its ranks restart, then write version after version.
#pragma once

#include "sim/writer.hpp"

namespace cairn::sim {

class Job {
 public:
  struct Script {
    std::uint32_t run = 0;
    bool take_over = false;
    bool probe = false;          ///< Writes one small version, behaves well, and exits.
    std::uint32_t segments = 1;  ///< Of each rank of a probe.
    std::uint32_t shrink = 1;    ///< See Writer::Script.
  };

  /// Adds a job to the world, and starts it.
  static Job& launch(World& world, const Script& script);
  Job(World& world, const Script& script);

  void kill(bool loudly);
  Rank& any_rank() { return *ranks_[world_.random.below(ranks_.size())]; }
  bool over() const { return over_; }
  bool saved_any() const { return saved_any_; }
  std::uint32_t run() const { return script_.run; }

 private:
  using Choice = commit::query::Choice;

  struct Attempt {
    VersionId version = 0;
    std::uint32_t number = 0;
    std::vector<Writer*> writers;  ///< Null until the rank begins.
  };

  void restart(Rank& rank, std::uint32_t number);
  void meet(Rank& rank, const commit::query::Meet& question);
  void hold_run(Rank& rank, const Schedule::Action& then);
  void tick();
  void begin(VersionId version, std::uint32_t number);
  void begin(Rank& rank, const commit::Report& report, Writer** slot);
  void finish(const Attempt& attempt);
  bool misbehaves() { return !script_.probe && world_.random.percent(world_.plan.mischief); }

  World& world_;
  Script script_;
  commit::Report claim_;
  std::uint32_t size_;
  std::vector<std::unique_ptr<Rank>> ranks_;  ///< Any beyond size_ repeat a rank.
  std::deque<Writer> writers_;
  std::deque<Attempt> attempts_;
  std::vector<const Attempt*> open_;

  std::uint32_t restarted_ = 0;
  VersionId last_ = 0;
  Millis began_;
  Millis next_at_{0};
  bool saved_any_ = false;
  bool over_ = false;
};

}  // namespace cairn::sim
