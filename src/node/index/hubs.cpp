#include "node/index/hubs.hpp"

#include <cmath>

namespace cairn::node {
namespace {

constexpr std::size_t least_hubs = 32;
// A hub connects to every other, which costs the two as much as merging this many entries.
constexpr std::uint64_t entries_per_connection = 2500;
// Gathering takes another pass and another round trip.
constexpr std::size_t least_homes_per_hub = 2;
constexpr Millis harmless_lag = 64ms;

std::size_t place_of(NodeId node, std::size_t hubs, std::size_t nodes) { return node * hubs / nodes; }

auto keeps_up_among(const Neighbourhood& homes) {
  const Millis least = std::ranges::min_element(homes, {}, &commit::KeySource::lag)->lag;
  return [least](const commit::KeySource& home) { return home.lag <= 2 * least + harmless_lag; };
}

}  // namespace

std::vector<Neighbourhood> choose_hubs(std::vector<commit::KeySource> sources, std::uint64_t entries,
                                       std::size_t nodes) {
  const auto hubs =
      std::max(least_hubs, static_cast<std::size_t>(std::sqrt(entries / entries_per_connection)));
  const bool gathers = sources.size() > least_homes_per_hub * hubs;
  std::map<std::size_t, Neighbourhood> places;
  for (commit::KeySource& source : sources)
    places[gathers ? place_of(source.home, hubs, nodes) : source.home].push_back(std::move(source));
  std::vector<Neighbourhood> all;
  for (auto& [place, homes] : places) {
    std::swap(homes.front(), *std::ranges::find_if(homes, keeps_up_among(homes)));
    all.push_back(std::move(homes));
  }
  return all;
}

std::vector<NodeId> choose_builders(const std::vector<Neighbourhood>& hubs, std::size_t ranges) {
  std::vector<NodeId> builders;
  for (std::size_t range = 0; range < ranges; ++range) {
    const Neighbourhood& homes = hubs[range % hubs.size()];
    std::vector<NodeId> fit;
    for (const auto keeps_up = keeps_up_among(homes);
         const commit::KeySource& home : std::span(homes).subspan(1)) {
      if (keeps_up(home)) fit.push_back(home.home);
    }
    builders.push_back(fit.empty() ? homes.front().home : fit[range / hubs.size() % fit.size()]);
  }
  return builders;
}

std::vector<NodeId> likely_callees(NodeId self, std::size_t nodes) {
  if (self >= nodes) return {};  // It has no map yet.
  const std::size_t hubs = nodes > least_homes_per_hub * least_hubs ? least_hubs : nodes;
  const auto place = [&](NodeId node) { return place_of(node, hubs, nodes); };
  const auto follows_hub = [&](NodeId node, NodeId by) {
    return node <= by || place(node - by - 1) != place(node);
  };
  const bool gathers = follows_hub(self, 0);
  const bool builds = hubs == nodes || (!gathers && follows_hub(self, ranges_per_node));
  std::vector<NodeId> callees;
  for (NodeId other = 0; other < nodes && (gathers || builds); ++other) {
    if (builds ? follows_hub(other, 0) : place(other) == place(self)) callees.push_back(other);
  }
  return callees;
}

}  // namespace cairn::node
