// A node's Prometheus metrics. docs/admin/metrics.md lists them.
#pragma once

#include <memory>

#include "client/cluster/protocol.hpp"
#include "commit/protocol/events.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::monitor {

/// Safe on many threads.
class Metrics {
 public:
  Metrics();
  ~Metrics();

  /// Counts what this node does as the coordinator.
  void count(const commit::Event& event);
  void count_term();

  /// In the text format. Only the coordinator passes `cluster`, so that each of its series has one source.
  std::string render(const protocol::NodeReport& node, const commit::Health* cluster,
                     const commit::ClusterMap& map) const;

 private:
  struct Counts;
  std::unique_ptr<Counts> counts_;
};

}  // namespace cairn::monitor
