// A version that `save` did not write inherits its base's lists of files, which do not show what it changed.
#pragma once

#include "client/write/base_index.hpp"
#include "client/write/key_list.hpp"

namespace cairn::client {

/// Adds the time of each put that replaces a saved file to a rank's keys. Throws as check_hard_links does.
void note_tree_changes(BaseIndex& base, KeyList& keys, Erasures& erasures, std::uint32_t rank);

}  // namespace cairn::client
