#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>

namespace cairn {

/// On whose behalf something is held or queued. `none` is the process itself, or another node.
enum class Owner : std::uint64_t { none = 0 };

/// Each owner's items leave in order, and the owners take turns. Not safe on several threads.
template <class Item>
class FairQueue {
 public:
  bool empty() const { return size_ == 0; }
  std::size_t size() const { return size_; }
  std::size_t owners() const { return turns_.size(); }
  bool has(Owner owner) const { return lines_.contains(owner); }

  void push(Owner owner, Item item) {
    if (!has(owner)) turns_.push_back(owner);
    lines_[owner].push_back(std::move(item));
    ++size_;
  }

  /// Puts it before the owner's items that have a greater key.
  void push_in_order(Owner owner, Item item, auto key) {
    push(owner, std::move(item));
    std::deque<Item>& line = lines_.at(owner);
    const auto last = line.end() - 1;
    std::rotate(std::ranges::upper_bound(line.begin(), last, (*last).*key, {}, key), last, line.end());
  }

  /// These need an item.
  Owner next_owner() const { return turns_.front(); }
  const Item& next() const { return lines_.at(next_owner()).front(); }
  void pass_turn() {
    turns_.push_back(turns_.front());
    turns_.pop_front();
  }
  Item pop() {
    const auto line = lines_.find(next_owner());
    Item item = std::move(line->second.front());
    line->second.pop_front();
    --size_;
    pass_turn();
    if (line->second.empty()) {
      lines_.erase(line);
      turns_.pop_back();
    }
    return item;
  }

 private:
  std::map<Owner, std::deque<Item>> lines_;
  std::deque<Owner> turns_;
  std::size_t size_ = 0;
};

}  // namespace cairn
