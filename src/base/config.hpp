// The configuration files: cluster.toml for nodes, and its subset client.toml.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.hpp"
#include "base/dscp.hpp"
#include "base/limits.hpp"
#include "base/tls.hpp"

namespace cairn {

struct Address {
  std::string host;
  std::uint16_t port = 0;
  /// The numeric addresses of the host's further network cards. They are no part of its identity.
  std::vector<std::string> others;

  std::vector<std::string> hosts() const;
  bool operator==(const Address& other) const { return host == other.host && port == other.port; }
  auto operator<=>(const Address& other) const {
    return std::tie(host, port) <=> std::tie(other.host, other.port);
  }
};

/// "host:port", with brackets around an IPv6 host.
std::string to_string(const Address& address);
/// "host+other+other:port".
std::string in_full(const Address& address);
/// The reverse of both. Without a port, it is `default_port`, unless that is 0. Throws Invalid.
Address parse_address(std::string_view text, std::uint16_t default_port = 0);

struct ArchiveConfig {
  std::string url;  ///< "s3://bucket/prefix", or the absolute path of a directory.
  // For S3. What is left empty comes from the AWS_* variables and ~/.aws, as for other S3 tools.
  std::string endpoint;
  std::string region;
  std::string access_key;
  std::string secret_key;
  std::string ca_file;
  std::string session_token;
  Tls tls = Tls::on;  ///< Unless it is off, an http:// endpoint must be on loopback.
};

/// Where on a writer's own host the frames of a background commit wait, once its memory is full.
struct SpoolConfig {
  std::filesystem::path folder;  ///< None if empty.
  std::uint64_t bytes = 0;       ///< For all processes that use the folder. 0 for half of what is free.
};

struct ClientConfig {
  std::string secret;
  std::vector<Address> nodes;            ///< By node number. A retired node has an empty one.
  std::optional<ArchiveConfig> archive;  ///< Instead of all the rest, to read with no cluster.
  Tls tls = Tls::on;
  std::string cluster;  ///< If given, only nodes with this ClusterConfig::name may answer.
  SpoolConfig spool;
  bool local_home = false;  ///< A client first turns to a node on its own host, as in a job's buffer.
  Dscp dscp;
};

struct NodeConfig {
  Address address;
  std::filesystem::path folder;  ///< Absolute once loaded.
  std::uint64_t capacity_bytes = 0;
  std::vector<std::filesystem::path> disks;  ///< Where its shards go. If there are none, in its folder.
  std::string host;                          ///< If empty, that of its address.
  std::string rack;
  bool retired = false;
  std::optional<std::uint16_t> http_port;  ///< See ClusterConfig::http_port_of.
};

/// For a buffer that `cairn job` has started: its name and folders are new, and it ends with its job.
struct JobConfig {
  std::uint32_t incarnation = 0;  ///< What it founds. The job has reserved that number in the archive.
  std::string holder;             ///< The job, in words for people.
  std::string note;               ///< For whoever reads the archive's counter.
};

struct ClusterConfig {
  std::string secret;
  std::vector<NodeConfig> nodes;  ///< By node number.
  ArchiveConfig archive;
  /// node::MemoryPlan divides it. More lets more bytes be under way, which gains only where a rate times a
  /// delay exceeds a share: the default covers 1.4 GB/s a node from an archive 100 ms away, and a disk that
  /// takes 7 GB/s and syncs in 20 ms. It is no larger because a host may run many nodes, and a slow disk
  /// would only get a longer queue. Raise it in proportion for a faster or more distant archive. See
  /// journal/node-ingest.md.
  std::uint64_t node_memory_bytes = 1 * GiB;
  Millis lease = 10s;          ///< How long a writer may be silent.
  Millis replace_after = 30s;  ///< How long a node may be dead before others take its places.
  std::uint64_t scrub_bytes_per_s = 32 * MiB;
  std::uint32_t versions_ahead = 1;  ///< For so many versions of each active run, room is kept free.
  Tls tls = Tls::on;
  std::string name;  ///< Random. See node/identity/cluster_line.hpp.
  std::optional<JobConfig> job;
  Protection protection;  ///< See protection_of.
  Dscp dscp;

  /// With the owner's credential.
  ClientConfig for_clients() const;
  /// As given, or else the third after the node's own if no other node on its host has that. 0 is none.
  std::uint16_t http_port_of(std::size_t node) const;
  /// With the cluster's secret.
  ClientConfig for_nodes() const;
};

/// These throw Invalid, naming the file and the line. A cluster's file also serves as a client's. They
/// throw Refused for a file with a secret that every user can read.
ClientConfig load_client_config(const std::filesystem::path& file);
ClusterConfig load_cluster_config(const std::filesystem::path& file);
/// The archive that a user names: s3://BUCKET/PREFIX, a directory, or a configuration file that has one.
ArchiveConfig find_archive(const std::string& name);

/// Commented text that loads as `config`. It holds the secrets, so keep it from other users.
std::string to_toml(const ClientConfig& config);
std::string to_toml(const ClusterConfig& config);
/// Parts of those: one [[node]] table, and the list of `nodes`.
std::string to_toml(const NodeConfig& node);
std::string to_toml(const std::vector<Address>& nodes);

/// The least `lease` and `replace_after`.
constexpr Millis shortest_silence = 100ms;
/// A client's heartbeats are too far apart to keep a shorter one.
constexpr Millis shortest_lease = 1s;

/// These throw Invalid for a parity that is not offered, and for too few or too many nodes.
Protection protection_with(std::uint64_t parity);
void check_node_count(std::size_t count, Protection protection);
/// For messages: "a cluster", with its parity unless that is the default.
std::string name_cluster_with(Protection protection);

/// Throws Invalid if a path for a configuration starts with ~ or has a variable, which nothing would expand.
void check_expanded(std::string_view path);

}  // namespace cairn
