// Everything in one seed. Nothing that an event may refer to is destroyed before the world.
#pragma once

#include <deque>
#include <memory>

#include "sim/oracle.hpp"
#include "sim/plan.hpp"
#include "sim/raft.hpp"
#include "sim/tiers.hpp"

namespace cairn::sim {

class Job;
class Node;

/// How often each thing of note happened.
using Counts = std::map<std::string_view, std::uint64_t>;

struct World {
  World(std::uint64_t seed, std::string* trace_into);
  ~World();

  Millis now() const { return schedule.now(); }
  Node& node(NodeId id) { return *nodes[id]; }
  Node& any_node() { return node(random.below(file.size())); }
  static std::string run_name(std::uint32_t run) { return std::string(1, static_cast<char>('a' + run)); }

  template <class... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) {
    if (traced == nullptr) return;
    *traced += fmt::format("{:6} {}\n", now().count(), fmt::format(format, std::forward<Args>(args)...));
  }

  std::string* traced;
  Counts counts;
  Random random;
  const Plan plan{random};
  Schedule schedule{random};
  Process outside;    ///< Runs faults and job scripts. It never fails.
  Process user;       ///< Readers and the operator.
  bool calm = false;  ///< The faults are over, and jobs start nothing new.

  Membership file;  ///< The administrator's cluster.toml.
  Tiers tiers{*this};
  Raft raft{*this};
  Oracle oracle{*this};
  std::vector<std::unique_ptr<Node>> nodes;
  std::vector<std::unique_ptr<Job>> jobs;
};

/// A transaction, short enough for a trace.
inline std::string label(TxnId txn) { return fmt::format("{:x}", number_of(txn) >> 28); }

}  // namespace cairn::sim
