// Quotas, usage and fairness, as the administrator and two unequal users meet them. The calls that return a
// string are repeated until it is empty, and say what is still wrong.
#pragma once

#include "sim/job.hpp"

namespace cairn::sim {

class Sharing {
 public:
  explicit Sharing(World& world) : world_(world) {}

  /// Sets one that jobs soon reach, unless an earlier order may still come.
  void set_some_quota();
  /// After it has ended, it may be begun again.
  std::string lift_quotas();
  /// Needs a cluster with nothing open or unpersisted.
  std::string check_usage();
  /// A large run fills a sound cluster, and none of it drains. A small one must save and be persisted
  /// meanwhile, and the large one once its drain moves.
  std::string serve_both_users();

 private:
  enum class Phase : std::uint8_t { filling, small_saves, large_ends };

  void order(const commit::Query& query, const std::function<void(const commit::Answer&)>& then);
  bool busy() const { return world_.now() < busy_until_; }

  World& world_;
  Millis busy_until_{0};
  bool lifted_ = false;
  bool usage_checked_ = false;
  Phase phase_ = Phase::filling;
  Job* large_ = nullptr;
  Job* small_ = nullptr;
  int small_saves_ = 0;
};

}  // namespace cairn::sim
