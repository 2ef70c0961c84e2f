#include "sim/catalog/memory_store.hpp"

#include <utility>

namespace cairn::sim {

using namespace catalog;

void apply_changes(std::span<const Change> changes, Records& records) {
  for (const Change& change : changes) {
    if (change.value)
      records[change.key] = *change.value;
    else
      records.erase(change.key);
  }
}

Page MemoryStore::read(const std::string& from, std::size_t bytes) {
  Page page;
  std::size_t taken = 0;
  for (auto next = disk_.records->lower_bound(from); next != disk_.records->end() && !page.next; ++next) {
    Change record{next->first, next->second};
    taken += record.bytes();
    if (taken > bytes && !page.records.empty())
      page.next = record.key;
    else
      page.records.push_back(std::move(record));
  }
  return page;
}

void MemoryStore::save(const Durable& state, std::span<const Change> changes) {
  if (changes.empty()) return sync_({state, disk_.records});
  const auto records = std::make_shared<Records>(*disk_.records);
  apply_changes(changes, *records);
  sync_({state, records});
}

void MemoryStore::stage(bool anew, std::span<const Change> changes) {
  if (anew) staged_.emplace();
  apply_changes(changes, staged_.value());
}

void MemoryStore::install(const Durable& state) {
  sync_({state, std::make_shared<Records>(std::exchange(staged_, std::nullopt).value())});
}

}  // namespace cairn::sim
