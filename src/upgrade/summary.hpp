// What old members are compared by. No I/O.
#pragma once

#include "upgrade/old_catalog.hpp"

namespace cairn::upgrade {

using Digest = std::pair<std::uint64_t, std::uint64_t>;

Digest digest_of(const KeyValues& records);

struct Summary {
  Incarnation incarnation = 0;
  LogPosition end;
  std::uint64_t applied = 0;
  WriteNumber last_write;
  Digest digest;
};
using Summaries = std::map<NodeId, Summary>;

Summary summary_of(const OldMember& member);

/// Whether no one log can explain them. `term` is the trusted term that they were read with.
bool have_diverged(const Summaries& members, std::uint64_t term);

/// Whether at most one member has these records, while two that ended with the same write agree on others.
bool is_outvoted(const Summaries& members, const Digest& digest, WriteNumber last_write);

/// A member with the latest write, and of those one with the most common records. Empty if none has reached
/// `least`.
std::optional<NodeId> choose_base(const Summaries& members, WriteNumber least);

}  // namespace cairn::upgrade
