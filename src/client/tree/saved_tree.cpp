#include "client/tree/saved_tree.hpp"

#include <algorithm>
#include <charconv>
#include <deque>

#include "base/limits.hpp"
#include "base/parallel_for.hpp"
#include "base/result.hpp"
#include "base/text.hpp"

namespace cairn::files {
namespace {

/// A version's blocks, less the logs and those that have been taken.
class Blocks {
 public:
  explicit Blocks(const Version& version) {
    constexpr std::size_t step = 4096;
    const auto skips = [of_a_tree = holds_tree(version)](const BlockInfo& block) {
      return of_a_tree && is_log(block.key);
    };
    for (std::string after;;) {
      const std::vector<BlockInfo> page = version.list_page("", after, step);
      for (const BlockInfo& block : page) {
        if (!skips(block)) blocks_.push_back({block.key, block.size});
      }
      if (page.size() < step) break;
      after = skips(page.back()) ? std::string(after_logs) : page.back().key;
    }
  }

  bool contains(std::string_view key) { return find(key) != nullptr; }
  /// What follows the prefix in the first key that has it.
  std::optional<std::string_view> rest_after(std::string_view prefix) const {
    const auto first = std::ranges::lower_bound(blocks_, prefix, std::less<>(), &Block::key);
    if (first == blocks_.end() || !first->key.starts_with(prefix)) return std::nullopt;
    return std::string_view(first->key).substr(prefix.size());
  }
  /// Returns false if there is no such block, or if it has another size than one that is given.
  bool take(std::string_view key, std::optional<std::uint64_t> size) {
    Block* block = find(key);
    if (block == nullptr || (size && block->size != *size)) return false;
    block->taken = true;
    return true;
  }
  void for_each(const std::function<void(const std::string& key, std::uint64_t size)>& visit) const {
    for (const Block& block : blocks_) {
      if (!block.taken) visit(block.key, block.size);
    }
  }

 private:
  struct Block {
    std::string key;
    std::uint64_t size = 0;
    bool taken = false;
  };

  // Files come in the order of their keys, so the block after the last is nearly always the one.
  Block* find(std::string_view key) {
    if (next_ == blocks_.size() || blocks_[next_].key != key)
      next_ = std::ranges::lower_bound(blocks_, key, std::less<>(), &Block::key) - blocks_.begin();
    if (next_ == blocks_.size() || blocks_[next_].key != key) return nullptr;
    Block& block = blocks_[next_++];
    return block.taken ? nullptr : &block;
  }

  std::vector<Block> blocks_;
  std::size_t next_ = 0;
};

std::vector<List> read_lists(const Version& version) {
  std::map<std::string, std::uint64_t> sizes;
  version.list(list_prefix, [&](const BlockInfo& block) { sizes.emplace(block.key, block.size); });
  std::deque<std::string> encoded;
  std::vector<ReadRequest> requests;
  for (std::uint32_t rank = 0; sizes.contains(list_key(rank)); ++rank) {
    std::string& bytes = encoded.emplace_back(sizes.at(list_key(rank)), '\0');
    requests.push_back({list_key(rank), 0, bytes.data(), bytes.size()});
  }
  version.get_many(requests);
  std::vector<List> lists;
  lists.reserve(encoded.size());
  for (const std::string& bytes : encoded) {
    auto list = attempt([&] { return decode_list(bytes); });
    // Its checksum has held, so it is a block that was put under that key.
    if (!list.ok() && lists.empty()) {
      bool of_a_tree = encoded.size() > 1;
      version.list(piece_prefix, [&](const BlockInfo&) { of_a_tree = true; });
      if (!of_a_tree) break;
    }
    lists.push_back(std::move(list.value()));
  }
  return lists;
}

/// Sorts the entries and keeps one for each path, with the digests and holes of all. A block that was put
/// comes first.
void merge_by_path(std::vector<Entry>& entries) {
  const auto order = [](const Entry& entry) {
    return std::pair(std::string_view(entry.path), !entry.was_put());
  };
  if (!std::ranges::is_sorted(entries, {}, order)) std::ranges::sort(entries, {}, order);
  std::size_t kept = 0;
  for (Entry& entry : entries) {
    if (kept > 0 && entries[kept - 1].path == entry.path) {
      entries[kept - 1].digests.merge(entry.digests);
      if (!entries[kept - 1].was_put()) entries[kept - 1].holes.merge(entry.holes);
    } else if (Entry& place = entries[kept++]; &place != &entry) {
      place = std::move(entry);
    }
  }
  entries.resize(kept);
}

/// Takes a file's blocks out of `blocks`. Returns false if one is not there as the entry describes it.
bool claim_blocks(const Entry& entry, Blocks& blocks) {
  for (std::uint64_t piece = 0; piece < entry.pieces(); ++piece) {
    const auto size = entry.written ? std::nullopt : std::optional(entry.stored_size_of(piece));
    if (!blocks.take(entry.key_of(piece), size)) return false;
  }
  return true;
}

/// A folder stays for what the lists have in it.
bool is_hidden(const Entry& entry, const std::vector<Entry>& listed, const Blocks& blocks) {
  if (entry.kind == Kind::file || !blocks.rest_after(erased_key(entry.path))) return false;
  const std::string inside = entry.path + '/';
  const auto first = std::ranges::lower_bound(listed, inside, std::less<>(), &Entry::path);
  return first == listed.end() || !first->path.starts_with(inside);
}

std::optional<Time> time_of_put(std::string_view path, const Blocks& blocks) {
  const auto text = blocks.rest_after(put_time_prefix(path));
  std::int64_t count = 0;
  if (!text || std::from_chars(text->begin(), text->end(), count).ec != std::errc()) return std::nullopt;
  return time_at(std::chrono::nanoseconds(count));
}

}  // namespace

bool holds_tree(const Version& version) { return version.stored().stat(list_key(0)).has_value(); }

SavedTree load_tree(const Version& version) {
  std::optional<Blocks> blocks;
  std::vector<List> lists;
  ParallelFor(2).for_each(2, [&](std::size_t job, unsigned) {
    if (job == 0) lists = read_lists(version.stored());
    if (job == 1) blocks.emplace(version.stored());
  });
  SavedTree tree{.per_rank = !lists.empty() && lists[0].per_rank,
                 .ranks = static_cast<std::uint32_t>(lists.size())};
  for (List& list : lists) {
    tree.excluded.push_back(std::move(list.excluded));
    tree.ranks_on_host.push_back(list.ranks_on_host);
  }
  const bool own = !lists.empty() && lists[0].version == version.id();
  if (own && tree.ranks != version.info().ranks)
    fail(Errc::corrupt, "version {} lacks the list of rank {}'s files", version.id(), tree.ranks);

  for (List& list : lists) {
    if (tree.entries.empty()) tree.entries.swap(list.entries);
    std::ranges::move(list.entries, std::back_inserter(tree.entries));
  }
  merge_by_path(tree.entries);
  const std::vector<Entry> inherited = own ? std::vector<Entry>() : tree.entries;
  std::erase_if(tree.entries, [&](Entry& entry) {
    if (entry.kind > Kind::hard_link)
      fail(Errc::corrupt, "{} is of a kind that only a newer release knows", quote(entry.path));
    if (!own) entry.digests.clear();
    if (!own && is_hidden(entry, inherited, *blocks)) return true;
    const bool replaced =
        !own && !entry.stored_under_path() && can_be_key(entry.path) && blocks->contains(entry.path);
    if (!replaced && claim_blocks(entry, *blocks)) return false;
    if (own) fail(Errc::corrupt, "version {} lacks bytes of {}", version.id(), quote(entry.path));
    return true;
  });

  blocks->for_each([&](const std::string& key, std::uint64_t size) {
    if (lists.empty() || !is_reserved(key)) {
      tree.entries.push_back({.path = key, .size = size});
    } else if (key.starts_with(piece_prefix)) {
      tree.strays.push_back(key);
    }
  });
  merge_by_path(tree.entries);
  if (own) return tree;
  for (Entry& entry : tree.entries) {
    const Entry* replaced = entry.was_put() ? find(inherited, entry.path) : nullptr;
    // A block that has replaced a private file is private too.
    const Entry* file = replaced != nullptr ? file_behind(inherited, *replaced) : nullptr;
    if (file != nullptr) entry.properties = file->properties;
    if (entry.kind != Kind::file || !entry.properties) continue;
    // With the old time, it would pass for unchanged. Earlier releases did not note the time of a put.
    Time& modified = entry.properties->modified;
    if (file != nullptr) modified = time_at(version.info().times.opened);
    modified = time_of_put(entry.path, *blocks).value_or(modified);
  }
  return tree;
}

const Entry* file_behind(const std::vector<Entry>& entries, const Entry& entry) {
  const Entry* file = entry.kind == Kind::hard_link ? find(entries, entry.target) : &entry;
  return file != nullptr && file->kind == Kind::file ? file : nullptr;
}

void stream_data(const Version& version, const Entry& file, Range range, const DataSink& sink) {
  if (file.written) return FileReader(version).stream_written(file, range, sink);
  std::vector<StoredRange> all = file.locate(range);
  for (auto next = all.begin(); next != all.end();) {
    const StoredRange first = *next;
    const StoredRange last = *std::prev(std::ranges::upper_bound(all, first.piece, {}, &StoredRange::piece));
    const auto spread = [&](const void* data, std::size_t size) {
      for (ByteView rest(static_cast<const std::byte*>(data), size); !rest.empty();) {
        Range& open = next->range;
        const std::size_t part = std::min<std::uint64_t>(rest.size(), open.size);
        sink(open.offset, rest.first(part));
        rest = rest.subspan(part);
        open = {open.offset + part, open.size - part};
        if (open.size == 0) ++next;
      }
    };
    version.stored().stream(file.key_of(first.piece), first.skip, last.skip + last.range.size - first.skip,
                            spread);
  }
}

}  // namespace cairn::files
