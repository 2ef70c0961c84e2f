// Guesses which keys a loop will ask for next. See journal/loops-of-gets.md.
#pragma once

#include "format/index.hpp"

namespace cairn::client {

/// Up to `count` keys that continue these, which are at least 6. Either a number in them changes evenly,
/// perhaps once for every few keys, or they are evenly spaced in the index. None if neither holds.
std::vector<std::string> continue_keys(std::span<const std::string> keys, const format::IndexReader& index,
                                       std::size_t count);

}  // namespace cairn::client
