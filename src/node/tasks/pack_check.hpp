// Looks in the archive for the packs that a version needs, and uploads again those that it lacks.
#pragma once

#include "base/lru.hpp"
#include "node/tasks/archive_watch.hpp"
#include "node/tasks/drain.hpp"

namespace cairn::node {

/// Safe on many threads.
class PackChecker {
 public:
  PackChecker(Resources& node, ArchiveWatch& watch, Uploads& uploads)
      : node_(node), watch_(watch), uploads_(uploads), archive_(archive::open(node.config.archive)) {}

  /// Throws if either tier does not say what it has. A pack that alone fails is first uploaded again.
  commit::PackFindings check(const commit::CheckTask& task, const std::stop_token& stop);
  /// Calls `before_archive` only if the buffer does not have it all. Throws as `check` does.
  commit::TaskResult find_loan(const commit::LoanTask& task, const std::stop_token& stop,
                               const std::function<void()>& before_archive);
  /// Those of the versions of which this node's own archive lacks a pack. If one has a recorded loss, only
  /// its own packs count. So does a pack that does not answer. Throws if the archive does not.
  std::vector<TxnId> find_unwhole(const std::vector<commit::Record>& records, const std::stop_token& stop);
  /// Throws Unavailable unless this node's archive has as much of the task's fallback as the task must see,
  /// or had a moment ago.
  void demand_fallback(const commit::SweepTask& task, const std::stop_token& stop);
  /// Apart from the node's, whose counters then show only what clients read.
  archive::Archive& archive() { return *archive_; }

 private:
  class Work;

  void demand(const commit::Record& record, const std::function<bool()>& finds) const;

  Resources& node_;
  ArchiveWatch& watch_;
  Uploads& uploads_;
  const std::unique_ptr<archive::Archive> archive_;
  /// As many requests as the drain makes at once. A segment that is read counts against the memory.
  Background requests_{node_.memory.pack_checks, 48};
  /// Looks must not wait behind a check that reads or mends, the log's entries behind a look, or any of them
  /// behind requests for packs that do not answer.
  Background own_requests_{MiB, commit::CheckTask::packs_at_once};
  Background entry_requests_{MiB, commit::CheckTask::packs_at_once};
  Background failing_requests_{MiB, commit::CheckTask::packs_at_once};
  Background versions_{MiB, 16};
  std::mutex mutex_;
  Lru<TxnId, Instant> found_whole_{64};  ///< Until when that counts.
  Lru<TxnId, Instant> found_sample_{64};
  Lru<TxnId, bool> failing_{1024};  ///< Whether the version's last check here failed.
  Lru<TxnId, Instant> renewable_at_{1024};
};

}  // namespace cairn::node
