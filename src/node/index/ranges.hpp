// Cuts a version's keys into ranges that nodes can merge side by side, and fetches a range's keys.
#pragma once

#include "client/segments/segment_reader.hpp"
#include "commit/protocol/holding_set.hpp"
#include "commit/protocol/nonces.hpp"
#include "node/common/peer_protocol.hpp"
#include "node/common/resources.hpp"
#include "node/index/hubs.hpp"

namespace cairn::node {

constexpr std::uint64_t ranges_per_node = 4;
/// The upper half of a build's block of nonces is for second tries.
constexpr std::uint32_t spare_nonces = commit::nonces_per_block / 2;

/// How many ranges of keys to build at once.
std::size_t ranges_for(std::uint64_t entries, std::uint32_t nodes);

/// Has a hub's neighbours merge their writers' keys.
std::vector<std::unique_ptr<format::Cursor>> gather_keys(Resources& node,
                                                         const std::vector<commit::KeySource>& homes,
                                                         commit::HoldingSet& holdings);

/// Has each hub merge its keys, and cuts those lists and the base's index into ranges.
std::vector<protocol::BuildRange> plan_ranges(Resources& node, const commit::BuildTask& task,
                                              const std::vector<Neighbourhood>& hubs,
                                              client::SegmentReader& reader, commit::HoldingSet& holdings);

/// The writers' entries in a range: those that it encloses, and those at their homes.
std::unique_ptr<format::Cursor> written_in(Resources& node, const protocol::BuildRange& range);

/// For a second try at the range, whose first builder may still be writing.
protocol::BuildRange with_spare_nonces(protocol::BuildRange range);

}  // namespace cairn::node
