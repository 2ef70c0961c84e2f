// Everything in one seed. Nothing that an event may refer to is destroyed before the world.
#pragma once

#include <deque>
#include <memory>

#include "sim/catalog/host.hpp"
#include "sim/oracle.hpp"
#include "sim/plan.hpp"
#include "sim/tiers.hpp"

namespace cairn::sim {

class Job;
class Node;

struct World : Simulation {
  World(std::uint64_t seed, std::string* trace_into);
  ~World();

  Node& node(NodeId id) { return *nodes[id]; }
  Node& any_node() { return node(random.below(file.size())); }
  static std::string run_name(std::uint32_t run) { return std::string(1, static_cast<char>('a' + run)); }

  const Plan plan;
  Process user;               ///< Readers and the operator.
  bool calm = false;          ///< The faults are over, and jobs start nothing new.
  std::string undrained_run;  ///< Its drains go on without end.

  Membership file;  ///< The administrator's cluster.toml.
  Tiers tiers{*this};
  CatalogCluster catalog{*this};
  Oracle oracle{*this};
  std::vector<std::unique_ptr<Node>> nodes;
  std::vector<std::unique_ptr<Job>> jobs;
};

/// A transaction, short enough for a trace.
inline std::string label(TxnId txn) { return fmt::format("{:x}", number_of(txn) >> 28); }

}  // namespace cairn::sim
