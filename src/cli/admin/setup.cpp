#include "cli/admin/setup.hpp"

#include <charconv>

#include "archive/log.hpp"
#include "base/file.hpp"
#include "base/ids.hpp"
#include "base/units.hpp"
#include "cli/common/waiting.hpp"
#include "node/identity/cluster_line.hpp"

namespace cairn::cli {
namespace {

bool is_url(const std::string& archive) { return archive.find("://") != std::string::npos; }

}  // namespace

std::vector<Parameter> with_setup_parameters(std::vector<Parameter> own) {
  own.insert(own.end(),
             {{"--archive-endpoint URL", "For s3://, the server [$AWS_ENDPOINT_URL, or Amazon's]"},
              {"--archive-region NAME", "For s3://, the region [$AWS_REGION]"},
              {"--tls WHEN", "on: between hosts; always; or off, for a trusted network [on]"},
              {"--archive-tls WHEN", "off allows an http:// endpoint on another host [as --tls]"},
              {"--parity N", "How many nodes a version can lose: 2, or from 7 nodes on 3 [2]"},
              {"--lease TIME", "How long a writer may be silent [10s]"},
              {"--replace-after TIME", "How long a node may be dead before it is replaced [30s]"}});
  return own;
}

Dscp dscp_of(const Arguments& arguments) {
  if (!arguments.has("--dscp")) return {};
  const std::string text = *arguments.text("--dscp");
  const auto point = [](std::string_view digits) -> std::uint8_t {
    std::uint8_t value = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
    return end == digits.end() && value <= Dscp::highest ? value : 0;
  };
  if (const std::size_t comma = text.find(','); comma != std::string::npos) {
    const Dscp dscp{point(text.substr(0, comma)), point(text.substr(comma + 1))};
    if (dscp.express > 0 && dscp.control > 0 && dscp.express != dscp.control) return dscp;
  }
  fail(Errc::invalid, "--dscp takes two different numbers from 1 to {}, such as 4,5, not '{}'", Dscp::highest,
       text);
}

Parameter dscp_parameter() {
  return {"--dscp EXPRESS,CONTROL", "The code points of packets that should pass a checkpoint's [4,5]"};
}

ClusterConfig new_cluster(const Arguments& arguments) {
  ClusterConfig config{.secret = random_token(32), .name = node::draw_cluster_line()};
  config.lease = arguments.duration("--lease", shortest_lease).value_or(config.lease);
  config.replace_after =
      arguments.duration("--replace-after", shortest_silence).value_or(config.replace_after);
  config.protection = protection_with(arguments.number("--parity").value_or(config.protection.parity));
  config.tls = parse_tls(arguments.text("--tls").value_or("on"));

  ArchiveConfig& archive = config.archive;
  archive.tls = arguments.has("--archive-tls") ? parse_tls(*arguments.text("--archive-tls")) : config.tls;
  archive.url = arguments.text("--archive").value_or("");
  archive.endpoint = arguments.text("--archive-endpoint").value_or("");
  archive.region = arguments.text("--archive-region").value_or("");
  if (arguments.has("--archive") && !archive.url.starts_with("s3://")) {
    if (archive.url.empty() || is_url(archive.url)) {
      fail(Errc::invalid, "--archive must be s3://BUCKET/PREFIX or a directory, not '{}'", archive.url);
    }
    archive.url = std::filesystem::absolute(archive.url);
  }
  check_expanded(archive.url);
  if (!is_url(archive.url) && !(archive.endpoint.empty() && archive.region.empty())) {
    fail(Errc::invalid, "--archive-endpoint and --archive-region need --archive s3://BUCKET/PREFIX");
  }
  return config;
}

std::uint64_t node_capacity(std::uint64_t total_bytes, std::uint64_t nodes, Protection protection) {
  check_node_count(nodes, protection);
  if (total_bytes / nodes < limits::min_node_capacity_bytes) {
    fail(Errc::invalid, "--capacity must be at least {} for {} nodes",
         format_size(nodes * limits::min_node_capacity_bytes), nodes);
  }
  return total_bytes / nodes;
}

void set_folders(const Arguments& arguments, NodeId number, NodeConfig& node) {
  const auto own = [number](std::string_view flag, const std::filesystem::path& path) {
    check_expanded(path.string());
    if (!path.is_absolute())
      fail(Errc::invalid, "{} is a path on a node's host, so it must start with /", flag);
    return path / fmt::format("node-{}", number);
  };
  if (const auto folder = arguments.text("--folder")) node.folder = own("--folder", *folder);
  if (arguments.has("--folder") || arguments.has("--disk")) node.disks.clear();
  for (const std::string& disk : arguments.all("--disk")) node.disks.push_back(own("--disk", disk));
}

bool prepare_archive(const ClusterConfig& config, Millis wait) {
  if (!is_url(config.archive.url)) make_folder(config.archive.url);
  const Progress progress("preparing the archive");
  const auto archive = archive::open(config.archive);
  const archive::Patience patience{.without_progress = wait};
  const bool unused = archive::initialise_log(*archive, patience);
  if (unused) node::add_founder(*archive, config.name, patience);
  return unused;
}

void write_configs(const std::filesystem::path& folder, const ClusterConfig& config) {
  write_file_durably(folder / "client.toml", to_toml(config.for_clients()));
  write_file_durably(folder / "cluster.toml", to_toml(config));
}

void make_folder(const std::filesystem::path& folder) {
  try {
    create_private_folder(folder);
  } catch (const IoError& error) {
    raise({Errc::invalid, error.what()});
  }
}

}  // namespace cairn::cli
