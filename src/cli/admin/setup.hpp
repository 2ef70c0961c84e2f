// What `cairn init` and `cairn up` share in making a new cluster.
#pragma once

#include "base/config.hpp"
#include "base/ids.hpp"
#include "cli/common/command.hpp"

namespace cairn::cli {

/// `own`, then the parameters that new_cluster reads besides --archive.
std::vector<Parameter> with_setup_parameters(std::vector<Parameter> own);
/// One more, for a cluster on several hosts.
Parameter dscp_parameter();
Dscp dscp_of(const Arguments& arguments);

/// A configuration with a new secret and no nodes yet. It has an archive if --archive is given.
ClusterConfig new_cluster(const Arguments& arguments);

/// Each node's part of the whole buffer. Throws Invalid if the count or that part is outside the limits.
std::uint64_t node_capacity(std::uint64_t total_bytes, std::uint64_t nodes, Protection protection);
/// Sets what --folder and --disk say, if they are given. A new folder alone leaves it no other disks.
void set_folders(const Arguments& arguments, NodeId number, NodeConfig& node);

/// Starts the archive's log, unless it has one. Returns whether no cluster has yet served from it, in
/// which case this one may be the first.
bool prepare_archive(const ClusterConfig& config, Millis wait);

/// Writes client.toml and then cluster.toml, readable only by their owner.
void write_configs(const std::filesystem::path& folder, const ClusterConfig& config);

/// Creates the folder and its parents. Throws Invalid if it cannot.
void make_folder(const std::filesystem::path& folder);

}  // namespace cairn::cli
