// Decides where a job's nodes run, and how large they are.
#pragma once

#include "cli/job/protocol.hpp"

namespace cairn::cli::job {

struct Wishes {
  std::optional<std::uint32_t> buffer_hosts;
  std::optional<std::uint64_t> capacity_bytes;  ///< Of the whole buffer.
};

struct Layout {
  std::vector<NodeConfig> nodes;
  std::vector<std::vector<NodeId>> nodes_of_hosts;  ///< For each offer.
  std::uint64_t node_memory_bytes = 0;
  std::size_t hosts = 0;                                     ///< That have nodes.
  std::map<std::string, std::vector<std::string>> unusable;  ///< Hosts, by the reason.
};

/// Throws Invalid if no host can run a node, or too few for more than the default protection.
Layout lay_out(const std::vector<Offer>& offers, const Wishes& wishes, Protection protection = {});

}  // namespace cairn::cli::job
