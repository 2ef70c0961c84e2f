// Finds a party by its ID with one miss of the processor's cache, where a std::unordered_map has three. With
// 100,000 writers those misses are most of the coordinator's time; see journal/real-counts.md.
#pragma once

#include <memory>
#include <vector>

#include "commit/protocol/messages.hpp"

namespace cairn::commit {

/// Starts bringing an object into the processor's cache, unless it is null.
template <class Object>
void fetch_memory(const Object* object) {
  for (std::size_t line = 0; object != nullptr && line < sizeof(Object); line += 64)
    __builtin_prefetch(reinterpret_cast<const char*>(object) + line);
}

/// Open addressing with linear probing. Values keep their addresses.
template <class Value>
class PartyTable {
 public:
  struct Slot {
    PartyId id = 0;
    std::unique_ptr<Value> value;  ///< Null if the slot is free.
    NodeId home = 0;
    bool ending = false;  ///< See Parties::tell_first.
  };

  std::size_t size() const { return size_; }
  const std::vector<Slot>& slots() const { return slots_; }
  Value* find(PartyId id) { return slots_[place_of(id)].value.get(); }
  /// Its value is null if the party is not there.
  Slot& slot_of(PartyId id) { return slots_[place_of(id)]; }
  /// Hints for the processor's cache, to be given in this order and a while apart.
  void fetch_slot(PartyId id) const { __builtin_prefetch(&slots_[first_place(id)]); }
  void fetch_value(PartyId id) const { fetch_memory(slots_[place_of(id)].value.get()); }

  /// Also says whether it is new. The slot lasts until the next change.
  std::pair<Slot&, bool> find_or_add(PartyId id) {
    if (2 * size_ >= slots_.size()) {
      for (Slot& slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
        if (slot.value) slots_[place_of(slot.id)] = std::move(slot);
      }
    }
    Slot& slot = slots_[place_of(id)];
    if (slot.value) return {slot, false};
    slot = {id, std::make_unique<Value>()};
    ++size_;
    return {slot, true};
  }

  /// It must be there.
  void erase(PartyId id) {
    std::size_t hole = place_of(id);
    slots_[hole].value.reset();
    --size_;
    // Those that have had to pass the hole move back into it.
    for (std::size_t next = wrap(hole + 1); slots_[next].value; next = wrap(next + 1)) {
      if (wrap(next - first_place(slots_[next].id)) >= wrap(next - hole))
        slots_[std::exchange(hole, next)] = std::move(slots_[next]);
    }
  }

 private:
  std::size_t wrap(std::size_t place) const { return place & (slots_.size() - 1); }
  std::size_t first_place(PartyId id) const {
    return wrap(mix(static_cast<std::uint64_t>(id) + mix(static_cast<std::uint64_t>(id >> 64))));
  }
  /// Its slot, or the free one that it would take.
  std::size_t place_of(PartyId id) const {
    std::size_t place = first_place(id);
    while (slots_[place].value && slots_[place].id != id) place = wrap(place + 1);
    return place;
  }

  std::vector<Slot> slots_ = std::vector<Slot>(16);
  std::size_t size_ = 0;
};

}  // namespace cairn::commit
