#include "cli/local/settings.hpp"

#include "base/config_table.hpp"
#include "base/membership.hpp"
#include "base/units.hpp"
#include "cli/admin/setup.hpp"

namespace cairn::cli::local {
namespace {

constexpr std::uint32_t default_nodes = 6;
constexpr std::uint64_t default_capacity_bytes = 4 * GiB;
constexpr const char* loopback = "127.0.0.1";

/// Nodes that stay keep their ports. Folders are relative, so that the cluster's folder can move.
void set_nodes(ClusterConfig& config, std::uint64_t count, std::uint64_t total_bytes, Ports& ports) {
  const std::uint64_t capacity = node_capacity(total_bytes, count, config.protection);
  config.nodes.resize(std::min(count, config.nodes.size()));
  for (NodeId node = 0; node < config.nodes.size(); ++node) {
    NodeConfig& kept = config.nodes[node];
    kept = {.address = kept.address,
            .folder = Folder::node_name(node),
            .capacity_bytes = capacity,
            .http_port = kept.http_port};
  }
  while (config.nodes.size() < count) config.nodes.push_back(new_node(config.nodes.size(), capacity, ports));
}

void save_throttle(const Folder& folder, const Throttle& throttle) {
  write_file_durably(folder.throttle_file(),
                     fmt::format("# How the local object service imitates slow storage. Read by `cairn up`.\n"
                                 "format = {}\nrate = \"{}B/s\"\nlatency = \"{}\"\n",
                                 config_format, throttle.bytes_per_s, format_duration(throttle.latency)));
}

Settings load_settings(const Folder& folder) {
  Settings settings{load_cluster_config(folder.cluster_file())};
  if (!exists(folder.throttle_file())) return settings;
  const ConfigTable table = ConfigTable::load(folder.throttle_file());
  table.allow_only({"format", "rate", "latency"});
  settings.throttle = {table.rate("rate"), table.duration("latency")};
  return settings;
}

void refuse_fixed_changes(const Folder& folder, const Settings& settings, const Request& request) {
  const auto keep = [&](std::string_view flag, const std::string& wanted, const std::string& current) {
    if (wanted.empty() || wanted == current) return;
    fail(Errc::refused, "the cluster in {} has {} '{}', which cairn up does not change; leave the flag out",
         folder.path().string(), flag, current);
  };
  const auto text = [](std::optional<Millis> duration) { return duration ? format_duration(*duration) : ""; };
  const ClusterConfig& config = settings.config;
  keep("--lease", text(request.lease), text(config.lease));
  keep("--replace-after", text(request.replace_after), text(config.replace_after));
  if (request.protection.value_or(config.protection) != config.protection) {
    fail(Errc::refused,
         "the cluster in {} has parity {}; to change that, edit its cluster.toml between cairn down and "
         "cairn up",
         folder.path().string(), config.protection.parity);
  }
  keep("--tls", request.tls, std::string(name_of(config.tls)));
  keep("--archive", request.fresh.archive.url, config.archive.url);
  keep("--archive-endpoint", request.fresh.archive.endpoint, config.archive.endpoint);
  keep("--archive-region", request.fresh.archive.region, config.archive.region);
  if (settings.throttle) {
    keep("--archive-latency", text(request.archive_latency), text(settings.throttle->latency));
  } else if (request.archive_bytes_per_s || request.archive_latency) {
    fail(Errc::refused, "the cluster in {} has an outside archive, which cannot be throttled",
         folder.path().string());
  }
}

// A folder that was put elsewhere counts even if it is empty: its disk may not be mounted.
bool has_data(const Folder& folder, const ClusterConfig& config) {
  for (const NodeId node : present_nodes(membership_of(config.nodes))) {
    const NodeConfig& entry = config.nodes[node];
    if (!entry.disks.empty() || entry.folder != folder.path() / Folder::node_name(node)) return true;
  }
  return folder.holds_node_data();
}

// Earlier releases wrote the folders of added nodes as absolute paths, which do not move with the cluster.
void refuse_folders_left_behind(const Folder& folder, const ClusterConfig& config) {
  for (const NodeId node : present_nodes(membership_of(config.nodes))) {
    const std::filesystem::path own = folder.path() / Folder::node_name(node);
    if (exists(config.nodes[node].folder) || !exists(own / "map")) continue;
    fail(
        Errc::refused,
        R"(node {}'s folder {} is missing, and {} has its data; set folder = "{}" in {}, or move that folder)",
        node, config.nodes[node].folder.string(), own.string(), Folder::node_name(node),
        folder.cluster_file().string());
  }
}

// A cluster that has data changes its nodes later, once it serves, and they keep their size.
void resize(const Folder& folder, ClusterConfig& config, const Request& request, Ports& ports) {
  const std::vector<NodeId> nodes = present_nodes(membership_of(config.nodes));
  std::uint64_t current_bytes = 0;
  for (const NodeId node : nodes) current_bytes += config.nodes[node].capacity_bytes;
  const std::uint64_t count = request.nodes.value_or(nodes.size());
  check_node_count(count, config.protection);
  const std::uint64_t total_bytes = request.capacity_bytes.value_or(current_bytes);
  const std::uint64_t each = current_bytes / nodes.size();
  const bool same_size = total_bytes / count == each;
  if (count == nodes.size() && same_size) return;
  if (has_data(folder, config)) {
    if (same_size || !request.capacity_bytes) return;
    fail(Errc::refused,
         "each node of the cluster in {} has {}, which can change only when no node's folder is left; leave "
         "--capacity out",
         folder.path().string(), format_size(each));
  }
  node_capacity(total_bytes, count, config.protection);
  std::erase_if(config.nodes, std::mem_fn(&NodeConfig::retired));
  stop(folder.recorded_nodes(), 0ms);
  set_nodes(config, count, total_bytes, ports);
  write_configs(folder.path(), config);
}

}  // namespace

Request::Request(const Arguments& arguments)
    : fresh(new_cluster(arguments)),
      nodes(arguments.number("--nodes")),
      capacity_bytes(arguments.size("--capacity")),
      archive_bytes_per_s(arguments.rate("--archive-rate")),
      archive_latency(arguments.duration("--archive-latency")),
      lease(arguments.duration("--lease")),
      replace_after(arguments.duration("--replace-after")),
      protection(arguments.has("--parity") ? std::optional(fresh.protection) : std::nullopt),
      tls(arguments.text("--tls").value_or("")) {
  node_capacity(capacity_bytes.value_or(default_capacity_bytes),
                nodes.value_or(fresh.protection.fewest_nodes()), fresh.protection);
  if (archive_bytes_per_s == 0U) fail(Errc::invalid, "--archive-rate must be above zero");
  if (!fresh.archive.url.empty() && (archive_bytes_per_s || archive_latency)) {
    fail(Errc::invalid,
         "--archive-rate and --archive-latency are for the local object service, not --archive");
  }
}

NodeConfig new_node(NodeId number, std::uint64_t capacity_bytes, Ports& ports) {
  const std::uint16_t port = ports.claim(2);
  return {.address = {loopback, port},
          .folder = Folder::node_name(number),
          .capacity_bytes = capacity_bytes,
          .http_port = port + 1};
}

Settings new_settings(const Request& request, Ports& ports) {
  Settings settings{request.fresh};
  set_nodes(settings.config,
            request.nodes.value_or(std::max(default_nodes, request.fresh.protection.fewest_nodes() + 1)),
            request.capacity_bytes.value_or(default_capacity_bytes), ports);
  if (!settings.config.archive.url.empty()) return settings;
  settings.config.archive = {.url = fmt::format("s3://{}", bucket),
                             .endpoint = "http://" + to_string({loopback, ports.claim(1)}),
                             .region = "us-east-1",
                             .access_key = random_token(10),
                             .secret_key = random_token(20),
                             .tls = request.fresh.archive.tls};
  const Throttle usual;
  settings.throttle = {request.archive_bytes_per_s.value_or(usual.bytes_per_s),
                       request.archive_latency.value_or(usual.latency)};
  return settings;
}

void save_settings(const Folder& folder, const Settings& settings) {
  std::filesystem::remove(folder.throttle_file());
  if (settings.throttle) save_throttle(folder, *settings.throttle);
  write_configs(folder.path(), settings.config);
}

Settings update_settings(const Folder& folder, const Request& request, Ports& ports) {
  Settings settings = load_settings(folder);
  refuse_fixed_changes(folder, settings, request);
  refuse_folders_left_behind(folder, settings.config);
  resize(folder, settings.config, request, ports);
  if (request.archive_bytes_per_s && request.archive_bytes_per_s != settings.throttle->bytes_per_s) {
    stop({folder.object_service()});
    settings.throttle->bytes_per_s = *request.archive_bytes_per_s;
    save_throttle(folder, *settings.throttle);
  }
  if (!exists(folder.client_file()))
    write_file_durably(folder.client_file(), to_toml(settings.config.for_clients()));
  return settings;
}

}  // namespace cairn::cli::local
