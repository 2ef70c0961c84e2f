// How catalogs descend from each other. A recovery's catalog descends from all whose entries or records it
// has.
#pragma once

#include "commit/protocol/records.hpp"

namespace cairn::commit {

inline void inherit(Ancestors& own, const Ancestors& more) {
  for (const auto& [founding, fork] : more) own[founding] = std::max(own[founding], fork);
}

/// Adds the writer of the entry at that position, and its ancestors.
inline void inherit(Ancestors& own, std::uint64_t position, const LogPayload& entry) {
  inherit(own, {{entry.founding, position + 1}});
  if (entry.ancestors) inherit(own, *entry.ancestors);
}

/// For a chain of jobs. No folder of an earlier one comes back, and each entry of the log repeats the list.
inline void keep_nearest(Ancestors& own) {
  constexpr std::size_t most = 8;
  while (own.size() > most) own.erase(std::ranges::min_element(own, {}, &Ancestors::value_type::second));
}

}  // namespace cairn::commit
