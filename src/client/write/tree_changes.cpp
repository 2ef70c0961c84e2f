#include "client/write/tree_changes.hpp"

#include "client/tree/tree.hpp"
#include "client/write/hard_links.hpp"
#include "format/entry.hpp"

namespace cairn::client {

void note_tree_changes(BaseIndex& base, KeyList& keys, Erasures& erasures, std::uint32_t rank) {
  // A save has lists of its own.
  if ((keys.blocks() == 0 && erasures.empty()) || !keys.among({files::list_key(rank)}).empty()) return;
  // A base that cannot be read at all fails the commit with a better reason.
  auto listed = attempt([&] { return &base.listed_files(); });
  if (!listed.ok() && listed.code() != Errc::unavailable) return;
  if (listed.value()->empty()) return;
  check_hard_links(base, keys, erasures);
  const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
  for (const std::string& path : keys.among(*listed.value())) {
    const std::string prefix = files::put_time_prefix(path);
    erasures.insert(format::prefix_erasure_key(format::block_key(prefix)));
    keys.add_block(prefix + std::to_string(now.count()), {});
  }
}

}  // namespace cairn::client
