// Between `cairn job` and its agents. An agent is the process that it launches on each host, to run that
// host's nodes. A job that was started on every host launches none: one process leads, and all are agents.
#pragma once

#include <filesystem>

#include "base/config.hpp"
#include "base/ids.hpp"

namespace cairn::cli::job {

/// The files in the folder that a job's hosts share, and that only its user can open.
constexpr const char* invitation_file = "invitation";
constexpr const char* cluster_file = "cluster.toml";

/// What the processes of a job that was started on every host know each other by.
constexpr const char* secret_variable = "CAIRN_JOB_SECRET";

/// A host offers ports for so many nodes, each with its page, in case it is the only one.
constexpr std::uint32_t most_nodes_on_host = limits::min_nodes;

constexpr Millis beat_period = 1s;
/// How long either end waits for one that is only silent, since the nodes may have a version's only copy.
constexpr Millis longest_cut = 10min;

/// In a file, since a launcher's arguments are public, and some launchers pass no variables on.
struct Invitation {
  std::string secret;
  Address leader;
  Tls tls = Tls::on;
  std::string folder;                            ///< If empty, each host's temporary folder.
  std::string interface;                         ///< If empty, that of the host's name.
  std::map<std::string, std::string> variables;  ///< What the nodes need of the job's environment.
  bool scheduled = false;
  std::string archive;  ///< For a job that was started on every host, which must all name the same.
};

/// What a host has for the buffer.
struct Offer {
  std::string name;
  std::string trouble;  ///< Why it can run no node.
  Address address;      ///< With the first of its ports.
  std::string folder;
  std::uint64_t free_bytes = 0;
  std::uint64_t memory_bytes = 0;
  bool in_memory = false;  ///< Its folder is.
};

/// For a HostCommand.
struct CommandOrders {
  std::uint32_t start = 0;            ///< How often it is to have been started.
  std::uint32_t index = 0;            ///< Of this host, among the next.
  std::string hosts;                  ///< Given only until the agent has made that start.
  std::vector<std::uint8_t> signals;  ///< All since then.
  bool end = false;
};

struct CommandState {
  std::uint32_t start = 0;
  std::optional<std::uint8_t> exit_code;

  bool operator==(const CommandState&) const = default;
};

struct Orders {
  std::vector<NodeId> nodes;  ///< That the host is to run. Once given, they do not change.
  bool leave = false;
  // The rest is only for a job that was started on every host.
  std::string cluster;  ///< The cluster's file, until the agent has it.
  CommandOrders command;
  std::optional<std::uint8_t> exit_code;  ///< The job's, once all is persisted.
};

/// An agent's whole state.
struct Beat {
  static constexpr std::uint16_t type = 1;
  using Reply = Orders;

  std::uint64_t agent = 0;   ///< Random.
  std::uint32_t launch = 0;  ///< The one that started it.
  Offer offer;
  std::map<NodeId, std::string> ended;  ///< Its nodes that have, and why.
  bool left = false;                    ///< Its nodes and its folder are gone.
  bool has_cluster = false;
  CommandState command;
  std::string archive;  ///< As in its invitation.
};

/// Tells an agent that it has new orders.
struct Nudge {
  static constexpr std::uint16_t type = 2;
};

}  // namespace cairn::cli::job
