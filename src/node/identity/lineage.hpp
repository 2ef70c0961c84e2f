// Whose log an archive holds. Every entry names its catalog and that one's ancestors, so a successor's log
// lists this cluster, a backup is in this cluster's list, and any other is a stranger's.
#pragma once

#include "archive/archive.hpp"
#include "commit/protocol/records.hpp"
#include "node/identity/cluster_name.hpp"

namespace cairn::node {

enum class LogOwner : std::uint8_t {
  none,   ///< No cluster has written to it.
  same,   ///< The named one has, or one that descends from it.
  later,  ///< A later incarnation of a release up to 0.4.0 has, and no head shows what that was recovered
          ///< from.
  other,
};

/// Two requests if it is the same. All these throw as the log's functions do.
LogOwner owner_of_log(archive::Archive& archive, const ClusterName& name, const archive::Patience& patience);

/// The earlier incarnations that have heads, which outlast a purge of their entries, and their ancestors.
commit::Ancestors ancestors_in_heads(archive::Archive& archive, Incarnation own,
                                     const archive::Patience& patience);

/// Why a log that another catalog has last written is no backup of the one with these ancestors. Empty if it
/// is one. `vouch` decides for a log of a release up to 0.4.0 whose writer is not among them.
std::string why_no_backup(archive::Archive& archive, const commit::Ancestors& ancestors,
                          const archive::Patience& patience,
                          const std::function<bool(std::uint64_t last)>& vouch = {});

}  // namespace cairn::node
