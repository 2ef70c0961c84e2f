#include "client/write/hard_links.hpp"

#include "base/text.hpp"
#include "format/entry.hpp"

namespace cairn::client {

void check_hard_links(BaseIndex& base, const KeyList& keys, const Erasures& erasures) {
  KeyList::Keys names;
  for (const auto& [further, first] : base.hard_links()) names.insert({further, first});
  const KeyList::Keys put = keys.among(names);
  const auto erased = [&](const std::string& name) { return erasures.contains(format::block_key(name)); };
  for (const auto& [further, first] : base.hard_links()) {
    if (put.contains(further) || (!put.contains(first) && erased(first) == erased(further))) continue;
    fail(Errc::invalid,
         "{} and {} are one file in the base, so put both or erase both, or save the changed folder",
         quote(first), quote(further));
  }
}

}  // namespace cairn::client
