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

}  // namespace cairn::commit
