#include "format/slot_table.hpp"

#include "base/serial.hpp"
#include "format/entry.hpp"
#include "format/shard.hpp"

namespace cairn::format {
namespace {

constexpr char slots_kind = 'z';

using Row = std::pair<std::uint16_t, std::vector<SlotBytes>>;

}  // namespace

void SlotTable::add(const SegmentRef& segment) {
  std::vector<SlotBytes>& slots =
      groups.try_emplace(segment.placement.group_number(), widest_stripe).first->second;
  const SlotBytes shard{segment.shard_bytes(), disk_bytes(segment.shard_bytes())};
  for (std::uint32_t rest = segment.placement.slots; rest != 0; rest &= rest - 1)
    slots[std::countr_zero(rest)] += shard;
}

void SlotTable::add(const SlotTable& other) {
  for (const auto& [group, more] : other.groups) {
    if (more.size() != widest_stripe) fail(Errc::corrupt, "a table of slots has a row of the wrong length");
    std::vector<SlotBytes>& slots = groups.try_emplace(group, widest_stripe).first->second;
    for (std::size_t slot = 0; slot < widest_stripe; ++slot) slots[slot] += more[slot];
  }
}

SlotBytes SlotTable::in(const Placement& placement) const {
  const auto group = groups.find(placement.group_number());
  SlotBytes sum;
  for (std::uint32_t rest = placement.slots; group != groups.end() && rest != 0; rest &= rest - 1)
    sum += group->second[std::countr_zero(rest)];
  return sum;
}

void SlotTable::write(IndexBuilder& index) const {
  for (const auto& [group, slots] : groups) {
    const std::string key{slots_kind, static_cast<char>(group >> 8), static_cast<char>(group)};
    index.add(key, serial::encode(Row{group, slots}));
  }
}

SlotTable read_slot_table(const IndexReader& index) {
  SlotTable table;
  const std::string kind(1, slots_kind);
  for (const auto rows = index.scan(kind, prefix_end(kind)); rows->next();)
    table.add(SlotTable{{serial::decode<Row>(rows->value())}});
  const auto add = [&](const SegmentRef& segment) { table.add(segment); };
  table.groups.empty() ? visit_segments(index, add) : visit_page_segments(index, add);
  return table;
}

}  // namespace cairn::format
