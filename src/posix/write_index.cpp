#include "posix/write_index.hpp"

#include <bit>

namespace cairn::posix {

void WriteIndex::add(const std::vector<files::Write>& writes, std::size_t index) {
  const files::Write& write = writes[index];
  const auto [start, end] = std::pair(write.extent.offset, write.extent.end());
  const bool replaces = !write.kept.empty() && write.extent.bytes() == end - start;
  std::size_t& known = by_width_[std::bit_width(end - start)]
                           .try_emplace({start, end, replaces ? 0 : index + 1}, index)
                           .first->second;
  if (writes[known].epoch <= write.epoch) known = index;
  last_ = write.extent;
}

void WriteIndex::find(const std::vector<files::Write>& writes, files::Range range,
                      std::vector<const files::Write*>& found) {
  // Folding changes the last few. Should it reach further back, all are counted again.
  constexpr std::size_t loose = 8;
  if (count_ > 0 && (writes.size() < count_ || writes[count_ - 1].extent != last_)) *this = {};
  while (count_ + loose < writes.size()) add(writes, count_++);

  const auto consider = [&](std::size_t index) {
    if (writes[index].extent.touches(range)) found.push_back(&writes[index]);
  };
  for (const auto& [bits, places] : by_width_) {
    const std::uint64_t reach = ~std::uint64_t{0} >> (64 - bits);
    for (auto one = places.lower_bound({range.offset - std::min(range.offset, reach), 0, 0});
         one != places.end() && std::get<0>(one->first) < range.end(); ++one)
      consider(one->second);
  }
  for (std::size_t index = count_; index < writes.size(); ++index) consider(index);
}

}  // namespace cairn::posix
