// A saved file with several names is stored once, under the first. A change to one name must not change
// another.
#pragma once

#include "client/write/base_index.hpp"
#include "client/write/key_list.hpp"

namespace cairn::client {

/// Throws Invalid if a rank's keys and erasures would do that to a tree in the base.
void check_hard_links(BaseIndex& base, const KeyList& keys, const Erasures& erasures);

}  // namespace cairn::client
