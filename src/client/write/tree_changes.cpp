#include "client/write/tree_changes.hpp"

#include "base/text.hpp"
#include "client/tree/tree.hpp"
#include "client/write/hard_links.hpp"
#include "format/entry.hpp"

namespace cairn::client {
namespace {

/// A tree must stay one that can be restored.
void check_paths(BaseIndex& base, const KeyList::Keys& put, const Erasures& erasures) {
  const auto inherits = [&](const std::string& key) {
    return !erasures.contains(format::block_key(key)) && base.has(format::block_key(key));
  };
  const auto is_no_folder = [&](const std::string& path) {
    return put.contains(path) || base.symbolic_links().contains(path) || inherits(path) ||
           inherits(files::pieces_of(path) + '0') ||
           (base.hard_links().contains(path) && !erasures.contains(format::block_key(path)));
  };
  for (const std::string& key : put) {
    if (files::is_reserved(key)) continue;
    const auto refuse = [&](std::string_view why) {
      fail(Errc::invalid, "the base is a saved folder, in which the key {} cannot be a file: {}", quote(key),
           why);
    };
    if (const std::string_view flaw = files::flaw_as_path(key); !flaw.empty()) refuse(flaw);
    for (std::string_view above = files::parent_of(key); !above.empty(); above = files::parent_of(above)) {
      if (is_no_folder(std::string(above))) refuse(quote(above) + " is no folder");
    }
    const std::string below = key + '/';
    for (const auto* names : {&base.listed_files(), &base.symbolic_links()}) {
      for (auto name = names->lower_bound(below); name != names->end() && name->starts_with(below); ++name) {
        if (is_no_folder(*name)) refuse("it is the folder of " + quote(*name));
      }
    }
    if (const auto name = base.other_name_below(below, erasures))
      refuse("it is the folder of " + quote(*name));
  }
}

}  // namespace

void note_tree_changes(BaseIndex& base, KeyList& keys, Erasures& erasures, std::uint32_t rank) {
  // A save has lists of its own.
  if ((keys.blocks() == 0 && erasures.empty()) || !keys.among({files::list_key(rank)}).empty()) return;
  // A base that cannot be read at all fails the commit with a better reason.
  auto listed = attempt([&] { return &base.listed_files(); });
  if (!listed.ok() && listed.code() != Errc::unavailable) return;
  if (listed.value()->empty() && !base.lists_more_than_files()) return;
  check_hard_links(base, keys, erasures);
  check_paths(base, keys.all(), erasures);
  const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
  for (const std::string& path : keys.among(*listed.value())) {
    const std::string prefix = files::put_time_prefix(path);
    erasures.insert(format::prefix_erasure_key(format::block_key(prefix)));
    keys.add_block(prefix + std::to_string(now.count()), {});
  }
}

}  // namespace cairn::client
