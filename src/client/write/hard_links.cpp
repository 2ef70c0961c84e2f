#include "client/write/hard_links.hpp"

#include "base/text.hpp"
#include "client/tree/tree.hpp"
#include "format/entry.hpp"

namespace cairn::client {

void check_hard_links(BaseIndex& base, const KeyList& keys, const Erasures& erasures, std::uint32_t rank) {
  if ((keys.blocks() == 0 && erasures.empty()) || !keys.among({files::list_key(rank)}).empty()) return;
  // A base that cannot be read at all fails the commit with a better reason.
  auto links = attempt([&] { return base.hard_links(); });
  if (!links.ok() && links.code() != Errc::unavailable) return;
  KeyList::Keys names;
  for (const auto& [further, first] : links.value()) names.insert({further, first});
  const KeyList::Keys put = keys.among(names);
  const auto erased = [&](const std::string& name) { return erasures.contains(format::block_key(name)); };
  for (const auto& [further, first] : links.value()) {
    if (put.contains(further) || (!put.contains(first) && erased(first) == erased(further))) continue;
    fail(Errc::invalid,
         "{} and {} are one file in the base, so put both or erase both, or save the changed folder",
         quote(first), quote(further));
  }
}

}  // namespace cairn::client
