// Keys that lie far apart would each bring a whole leaf of the index, so nodes look those up.
// See journal/shares-of-small-blocks.md.
#pragma once

#include "client/segments/segment_reader.hpp"
#include "format/index.hpp"

namespace cairn::client {

/// Calls `found(number, value)` for some of the sorted keys. It says nothing of the others, whatever the
/// cause.
void find_far_keys(Links& links, const format::IndexReader& index, const format::IndexReader::KeyAt& key_at,
                   std::size_t count, const std::function<void(std::size_t, std::string_view)>& found);

}  // namespace cairn::client
