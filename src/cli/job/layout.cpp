#include "cli/job/layout.hpp"

#include <set>

#include "base/result.hpp"
#include "base/units.hpp"
#include "cli/local/folder.hpp"

namespace cairn::cli::job {
namespace {

constexpr std::uint64_t least_free_bytes = 64 * MiB;
constexpr std::uint64_t least_node_memory_bytes = 64 * MiB;

// The rest is for the command, its spool, and whoever shares the host.
std::uint64_t usual_share(const Offer& offer) {
  return std::min(offer.free_bytes / 2, offer.in_memory ? offer.memory_bytes / 4 : UINT64_MAX);
}

std::size_t nodes_on_each(std::size_t hosts) { return (limits::min_nodes + hosts - 1) / hosts; }

/// Without addresses that another host has too, as those of a link within each host.
std::vector<std::string> own_cards(Address address,
                                   const std::map<std::string, std::set<std::string>>& holders) {
  std::erase_if(address.others, [&](const std::string& host) { return holders.at(host).size() > 1; });
  return address.others;
}

}  // namespace

Layout lay_out(const std::vector<Offer>& offers, const Wishes& wishes, Protection protection) {
  Layout layout{.nodes_of_hosts{offers.size()}};
  std::vector<std::size_t> usable;
  for (std::size_t host = 0; host < offers.size(); ++host) {
    const Offer& offer = offers[host];
    std::string trouble = offer.trouble;
    if (trouble.empty() && offer.free_bytes < least_free_bytes)
      trouble = fmt::format("under {} is free in {}", format_size(least_free_bytes),
                            std::filesystem::path(offer.folder).parent_path().string());
    trouble.empty() ? usable.push_back(host) : layout.unusable[trouble].push_back(offer.name);
  }
  if (usable.empty()) fail(Errc::invalid, "no host can run a node: {}", layout.unusable.begin()->first);

  layout.hosts =
      std::min<std::size_t>({usable.size(), limits::nodes, wishes.buffer_hosts.value_or(limits::nodes)});
  // More nodes on each would only look like the protection that was asked for.
  if (protection != Protection{} && layout.hosts < protection.fewest_nodes()) {
    fail(Errc::invalid, "--parity {} needs nodes on {} hosts, and this job has them on {}", protection.parity,
         protection.fewest_nodes(), layout.hosts);
  }
  std::map<std::string, std::set<std::string>> holders;
  for (const Offer& offer : offers) {
    for (const std::string& host : offer.address.hosts()) holders[host].insert(offer.address.host);
  }
  const std::size_t each = nodes_on_each(layout.hosts);
  layout.node_memory_bytes = ClusterConfig().node_memory_bytes / each;
  for (std::size_t turn = 0; turn < layout.hosts; ++turn) {
    // Neighbours are the likeliest to fail together.
    const std::size_t host = usable[turn * usable.size() / layout.hosts];
    const Offer& offer = offers[host];
    const std::uint64_t bytes =
        wishes.capacity_bytes ? *wishes.capacity_bytes / layout.hosts : usual_share(offer);
    if (bytes > offer.free_bytes) {
      fail(Errc::invalid, "--capacity needs {} on each of {} hosts, and {} has {} free", format_size(bytes),
           layout.hosts, offer.name, format_size(offer.free_bytes));
    }
    if (bytes / each < limits::min_node_capacity_bytes)
      fail(Errc::invalid, "--capacity must be at least {}",
           format_size(layout.hosts * each * limits::min_node_capacity_bytes));
    layout.node_memory_bytes = std::min(layout.node_memory_bytes, offer.memory_bytes / 16 / each);
    for (std::size_t own = 0; own < each; ++own) {
      const NodeId node = layout.nodes_of_hosts[host].emplace_back(layout.nodes.size());
      const auto port = static_cast<std::uint16_t>(offer.address.port + 2 * own);
      layout.nodes.push_back({.address = {offer.address.host, port, own_cards(offer.address, holders)},
                              .folder = std::filesystem::path(offer.folder) / local::Folder::node_name(node),
                              .capacity_bytes = bytes / each,
                              .host = offer.name,
                              .http_port = port + 1});
    }
  }
  layout.node_memory_bytes = std::max(layout.node_memory_bytes / MiB * MiB, least_node_memory_bytes);
  return layout;
}

}  // namespace cairn::cli::job
