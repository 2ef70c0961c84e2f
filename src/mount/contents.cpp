#include "mount/contents.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "client/tree/saved_tree.hpp"

namespace cairn::mount {

using files::Entry;

Contents::Contents(const Version& version, std::shared_ptr<files::ChunkCache> cache)
    : stored_(version.stored()), reader_(version, std::move(cache)) {
  if (!files::holds_tree(version)) return;
  tree_ = files::load_tree(version).entries;
  for (Entry& entry : *tree_) entry.digests.clear();
}

std::optional<Entry> Contents::find(const std::string& path) const {
  if (!tree_) {
    const auto block = path.empty() || path.size() > limits::key_bytes ? std::nullopt : stored_.stat(path);
    return block ? std::optional(Entry{.path = path, .size = block->size}) : std::nullopt;
  }
  const Entry* entry = files::find(*tree_, path);
  if (entry != nullptr && entry->kind == files::Kind::hard_link) entry = files::file_behind(*tree_, *entry);
  return entry != nullptr ? std::optional(*entry) : std::nullopt;
}

std::optional<std::string> Contents::first_path(const std::string& prefix, const std::string& from) const {
  if (!tree_) {
    if (from.starts_with(prefix) && find(from)) return from;
    const std::vector<BlockInfo> next = stored_.list_page(prefix, from, 1);
    return next.empty() ? std::nullopt : std::optional(next.front().key);
  }
  const auto next = std::ranges::lower_bound(*tree_, from, {}, &Entry::path);
  return next != tree_->end() && next->path.starts_with(prefix) ? std::optional(next->path) : std::nullopt;
}

std::size_t Contents::memory_bytes() const {
  constexpr std::size_t for_pages = 8 * MiB;
  return for_pages + (tree_ ? tree_->size() * 2 * sizeof(Entry) : 0);
}

}  // namespace cairn::mount
