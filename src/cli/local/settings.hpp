// A local cluster's settings: chosen by the first `cairn up`, and kept by the later ones.
#pragma once

#include "base/config.hpp"
#include "cli/common/command.hpp"
#include "cli/local/folder.hpp"
#include "cli/local/ports.hpp"

namespace cairn::cli::local {

/// The object service's one bucket, a folder in DIR/archive. Every local cluster uses the same name, so
/// that one can recover from a copy of another's archive.
constexpr const char* bucket = "cairn";

/// How the object service imitates slow storage.
struct Throttle {
  std::uint64_t bytes_per_s = 100'000'000;
  Millis latency = 0ms;
};

struct Settings {
  ClusterConfig config;
  std::optional<Throttle> throttle;  ///< Empty if the archive is an outside one.
};

/// What the flags of `cairn up` ask for; empty where they say nothing. Malformed values throw Invalid.
struct Request {
  explicit Request(const Arguments& arguments);

  ClusterConfig fresh;  ///< For a new cluster, without its nodes.
  std::optional<std::uint64_t> nodes;
  std::optional<std::uint64_t> capacity_bytes;
  std::optional<std::uint64_t> archive_bytes_per_s;
  std::optional<Millis> archive_latency;
  std::optional<Millis> lease;
  std::optional<Millis> replace_after;
  std::optional<Protection> protection;
  std::string tls;
};

/// With a port of its own, and the next for its page.
NodeConfig new_node(NodeId number, std::uint64_t capacity_bytes, Ports& ports);

/// Chooses ports and secrets, and writes nothing.
Settings new_settings(const Request& request, Ports& ports);
void save_settings(const Folder& folder, const Settings& settings);

/// Loads the settings, and makes the changes that are allowed, stopping the processes that they concern.
/// Throws Refused for any other change, before making any.
Settings update_settings(const Folder& folder, const Request& request, Ports& ports);

}  // namespace cairn::cli::local
