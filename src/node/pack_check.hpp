// Looks in the archive for the packs that a version needs, and uploads again those that it lacks.
#pragma once

#include "node/drain.hpp"

namespace cairn::node {

/// Safe on many threads.
class PackChecker {
 public:
  PackChecker(Resources& node, Uploads& uploads)
      : node_(node), uploads_(uploads), archive_(archive::open(node.config.archive)) {}

  /// Throws if either tier does not say what it has.
  commit::PackFindings check(const commit::CheckTask& task, const std::stop_token& stop);

 private:
  class Work;

  Resources& node_;
  Uploads& uploads_;
  /// Apart from the node's, whose counters then show only what clients read.
  const std::unique_ptr<archive::Archive> archive_;
  /// As many requests as the drain makes at once. A segment that is read counts against the memory.
  Background requests_{node_.memory.pack_checks, 48};
};

}  // namespace cairn::node
