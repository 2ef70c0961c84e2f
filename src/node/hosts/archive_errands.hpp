// Runs the errands by which the coordinator keeps its hold on the archive. See commit/core/tenancy.hpp.
#pragma once

#include "commit/core/tenancy.hpp"
#include "node/identity/own_archive.hpp"

namespace cairn::node {

struct RunErrand {
  static constexpr std::uint16_t type = 160;
  using Reply = commit::ErrandResult;

  commit::ArchiveErrand errand;
};

class ArchiveErrands {
 public:
  ArchiveErrands(Resources& node, OwnArchive& own, net::Router& router);

  void stop() { threads_.stop(); }

 private:
  commit::ErrandResult look(const commit::ArchiveErrand& errand, const archive::Patience& patience);
  commit::ErrandResult refuse_claims(const commit::ArchiveErrand& errand, const archive::Patience& patience);
  commit::ErrandResult raise(archive::Counter counter, const archive::Patience& patience);
  /// These throw if this node's url leads to a stranger's archive, or to a copy.
  void demand_named(const archive::Counter& own, const archive::Patience& patience);
  void demand_shared(const archive::Patience& patience);

  Resources& node_;
  OwnArchive& own_;
  /// Its requests neither wait behind the node's transfers nor count as theirs.
  const std::unique_ptr<archive::Archive> archive_;
  const std::string node_key_ = node_key(node_.config.secret).public_half();
  std::atomic<bool> answers_ = true;  ///< The last look has ended, and well.
  Pool threads_{16};
};

}  // namespace cairn::node
