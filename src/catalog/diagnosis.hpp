// What a poll that elected nobody says about the catalog, for status and for `cairn recover`.
#pragma once

#include "catalog/election.hpp"

namespace cairn::catalog {

struct ArchiveQuestion {
  Incarnation own = 0;
  Incarnation promised = 0;  ///< The highest recovery that a node is known to have promised.
  bool overrule = false;     ///< Every undecided recovery is to be made void, unless one above `own` has won.
};

/// What the archive says about the cluster.
struct ArchiveState {
  bool unused = false;          ///< It awaits its first cluster.
  Incarnation incarnation = 0;  ///< The highest that has entered its log, or won its verdict.
  bool awaits_job =
      false;  ///< This cluster is a job's, and has yet to enter the log. So it has never served.
};

struct Diagnosis {
  std::string problem;
  bool needs_recovery = false;   ///< Even if every silent node has its disk.
  std::optional<Stamp> missing;  ///< The latest state that the poll heard of, if that seems lost.
};

/// The node whose records are the latest, if any has some.
std::optional<NodeId> most_recent(const Replies& answers);

/// A poll's answers are of different moments, and the later may tell of a write that the earlier lack. So a
/// loss counts only if the `last` diagnosis found the same.
Diagnosis diagnose(const Election& poll, const std::optional<ArchiveState>& archive, const Diagnosis& last);

}  // namespace cairn::catalog
