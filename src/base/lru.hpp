#pragma once

#include <list>
#include <map>
#include <optional>
#include <vector>

namespace cairn {

/// Keeps the most recently used values, up to a total cost. Not safe on several threads.
template <class Key, class Value>
class Lru {
 public:
  explicit Lru(std::size_t capacity) : capacity_(capacity) {}

  std::optional<Value> find(const Key& key) {
    const auto found = places_.find(key);
    if (found == places_.end()) return std::nullopt;
    items_.splice(items_.begin(), items_, found->second);
    return found->second->value;
  }

  void insert(const Key& key, Value value, std::size_t cost) {
    if (const auto old = places_.find(key); old != places_.end()) remove(old->second);
    items_.push_front({key, std::move(value), cost});
    places_[key] = items_.begin();
    used_ += cost;
    while (used_ > capacity_) remove(std::prev(items_.end()));
  }

  /// In order, from `first` to before `end`.
  std::vector<Key> keys_between(const Key& first, const Key& end) const {
    std::vector<Key> keys;
    for (auto place = places_.lower_bound(first); place != places_.end() && place->first < end; ++place)
      keys.push_back(place->first);
    return keys;
  }

  template <class Predicate>
  void erase_if(const Predicate& matches) {
    for (auto item = items_.begin(); item != items_.end();) item = matches(item->key) ? remove(item) : ++item;
  }

 private:
  struct Item {
    Key key;
    Value value;
    std::size_t cost;
  };
  using Place = typename std::list<Item>::iterator;

  Place remove(Place item) {
    used_ -= item->cost;
    places_.erase(item->key);
    return items_.erase(item);
  }

  std::size_t capacity_;
  std::size_t used_ = 0;
  std::list<Item> items_;
  std::map<Key, Place> places_;
};

}  // namespace cairn
