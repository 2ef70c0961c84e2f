#include "catalog/history.hpp"

#include <algorithm>

namespace cairn::catalog {

std::size_t bytes_of(const std::vector<Change>& changes) {
  constexpr std::size_t head_bytes = 128;
  std::size_t bytes = head_bytes;
  for (const Change& change : changes) bytes += change.bytes();
  return bytes;
}

void History::add(Write write) {
  bytes_ += bytes_of(write.changes);
  writes_.push_back(std::move(write));
  while (writes_.size() > 1 && bytes_ - bytes_of(writes_.front().changes) >= kept_bytes_) {
    bytes_ -= bytes_of(writes_.front().changes);
    writes_.pop_front();
  }
}

std::optional<std::vector<Write>> History::between(const Stamp& from, const Stamp& to) const {
  if (from == to) return std::vector<Write>{};
  const auto first = std::ranges::lower_bound(writes_, from, {}, &Write::previous);
  if (first == writes_.end() || first->previous != from) return std::nullopt;
  const auto last =
      std::find_if(first, writes_.end(), [&](const Write& write) { return write.head.stamp == to; });
  if (last == writes_.end()) return std::nullopt;
  return std::vector(first, last + 1);
}

std::size_t History::bytes_above(const Stamp& stamp) const {
  std::size_t bytes = 0;
  for (auto write = writes_.rbegin(); write != writes_.rend() && write->head.stamp > stamp; ++write)
    bytes += bytes_of(write->changes);
  return bytes;
}

}  // namespace cairn::catalog
