#pragma once

#include <cstdint>
#include <iterator>

namespace cairn::net {

/// Puts an item into a line that is sorted by `precedence`, behind its equals. Those that it passes gain one,
/// so none waits for ever.
template <class Line, class Item>
void join_by_precedence(Line& line, Item item) {
  auto place = line.end();
  while (place != line.begin() && std::prev(place)->precedence < item.precedence) ++(--place)->precedence;
  line.insert(place, std::move(item));
}

}  // namespace cairn::net
