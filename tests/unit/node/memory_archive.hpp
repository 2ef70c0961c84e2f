#pragma once

#include <mutex>
#include <set>
#include <utility>

#include "archive/archive.hpp"

namespace cairn::node {

/// Objects in memory. Safe on many threads.
class MemoryArchive : public archive::Archive {
 public:
  void put_stream(const std::string& name, const archive::Content& content,
                  const archive::Patience&) override {
    if (name == paused_put && !has_paused_.exchange(true)) before_put();
    const std::lock_guard lock(mutex_);
    demand_room();
    ++puts[name];
    objects_[name].assign(text_of(content.open()()));
  }
  std::string create(const std::string& name, const std::string& bytes, const archive::Patience&) override {
    if (const auto pause = std::exchange(before_create, {})) pause();
    const std::lock_guard lock(mutex_);
    demand_room();
    return objects_.try_emplace(name, bytes).first->second;
  }
  std::optional<std::string> get(const std::string& name, const archive::Patience&) override {
    const std::lock_guard lock(mutex_);
    count_look();
    if (unreadable.contains(name) && objects_.contains(name)) fail(Errc::unavailable, "a bad sector");
    return objects_.contains(name) ? std::optional(objects_.at(name)) : std::nullopt;
  }
  bool read_ranges(const std::string&, std::span<const archive::Range>, const archive::Patience&) override {
    fail(Errc::invalid, "the log is read whole");
  }
  std::optional<std::uint64_t> size_of(const std::string& name, const archive::Patience& patience) override {
    const auto bytes = get(name, patience);
    return bytes ? std::optional(bytes->size()) : std::nullopt;
  }
  std::vector<std::string> list(const std::string& prefix, const archive::Patience&) override {
    const std::lock_guard lock(mutex_);
    count_look();
    std::vector<std::string> names;
    for (const auto& [name, bytes] : objects_) {
      if (name.starts_with(prefix)) names.push_back(name);
    }
    if (prefix.starts_with("log/")) listed_of_log += names.size();
    return names;
  }
  std::vector<std::string> list_folders(const std::string&, const archive::Patience&) override { return {}; }
  void remove_all(const std::vector<std::string>& names, const archive::Patience&) override {
    const std::lock_guard lock(mutex_);
    for (const std::string& name : names) objects_.erase(name);
  }
  void sync(const std::string& folder, const archive::Patience&) override {
    if (folder == unsynced) fail(Errc::unavailable, "it cannot be synced");
  }

  /// Another user takes all files that the quota has left.
  void fill_up() { most_objects_ = objects_.size(); }
  /// As if that were mounted in its place, after so many more reads and listings.
  void become(const MemoryArchive& other, std::size_t looks) { next_ = {other.objects_, looks}; }
  bool has_changed() const { return !next_; }

  std::set<std::string> unreadable;
  std::string unsynced;
  std::size_t listed_of_log = 0;  ///< Names.
  std::map<std::string, int> puts;
  std::function<void()> before_create;  ///< Is called once.
  std::string paused_put;
  std::function<void()> before_put;  ///< Is called before the first put of that name.

 private:
  // An upload to a directory takes two files.
  void demand_room() const {
    if (objects_.size() + 2 > most_objects_) fail(Errc::unavailable, "it is full");
  }

  void count_look() {
    if (next_ && next_->second-- == 0) objects_ = std::exchange(next_, {})->first;
  }

  std::optional<std::pair<std::map<std::string, std::string>, std::size_t>> next_;
  std::size_t most_objects_ = SIZE_MAX;
  std::atomic<bool> has_paused_ = false;
  std::mutex mutex_;
  std::map<std::string, std::string> objects_;
};

}  // namespace cairn::node
