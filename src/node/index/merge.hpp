// Builds the index of one range of keys: the writers' entries over the base's, with the arrays' trees.
#pragma once

#include "node/common/resources.hpp"
#include "node/index/page_writer.hpp"
#include "node/index/range_keys.hpp"

namespace cairn::node {

/// A base may have to come from a slow archive.
constexpr Millis base_patience = 20s;

/// The range's entries go to the builder of `pages`, which the caller finishes. `memory` is for scratch
/// pages. Throws Invalid, naming the ranks, if two wrote one key, or boxes overlap or are not alike.
protocol::BuiltRange merge_range(Resources& node, RangeKeys& keys, client::MemoryPool& memory,
                                 const protocol::BuildRange& range, PageWriter& pages,
                                 const std::stop_token& stop);

}  // namespace cairn::node
