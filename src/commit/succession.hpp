// What a node without a coordinator makes of another's word on who that is.
#pragma once

#include "catalog/catalog.hpp"

namespace cairn::commit {

struct Announce {
  static constexpr std::uint16_t type = 104;
  Term term = 0;
  NodeId coordinator = 0;
  bool claiming = false;  ///< It does not yet serve, and its claim may not be on enough disks.
};

enum class Heed : std::uint8_t { ignore, wait, follow };

/// `seen` is what the catalog shows, if it answers. A node never goes back on a term that it has followed, so
/// it only waits for a claim: that may yet be lost, and the same term go to another.
inline Heed heed(const Announce& word, NodeId from, const std::optional<catalog::Office>& seen) {
  if (seen && word.term < seen->term) return Heed::ignore;
  // A node that is only about to claim a term may yet lose it, so its own word needs the catalog's.
  if (word.coordinator == from && !(seen && word.term == seen->term && seen->node == from))
    return Heed::ignore;
  return word.claiming ? Heed::wait : Heed::follow;
}

}  // namespace cairn::commit
