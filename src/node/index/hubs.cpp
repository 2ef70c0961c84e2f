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
    const Millis least = std::ranges::min_element(homes, {}, &commit::KeySource::lag)->lag;
    const auto keeps_up = [&](const commit::KeySource& home) { return home.lag <= 2 * least + harmless_lag; };
    std::swap(homes.front(), *std::ranges::find_if(homes, keeps_up));
    all.push_back(std::move(homes));
  }
  return all;
}

std::vector<NodeId> likely_callees(NodeId self, std::size_t nodes) {
  const std::size_t hubs = nodes > least_homes_per_hub * least_hubs ? least_hubs : nodes;
  const auto place = [&](NodeId node) { return place_of(node, hubs, nodes); };
  const auto is_hub = [&](NodeId node) { return node == 0 || place(node - 1) != place(node); };
  std::vector<NodeId> callees;
  for (NodeId other = 0; other < nodes && is_hub(self); ++other) {
    if (is_hub(other) || place(other) == place(self)) callees.push_back(other);
  }
  return callees;
}

}  // namespace cairn::node
