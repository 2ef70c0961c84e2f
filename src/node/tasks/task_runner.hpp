// Runs the tasks that the coordinator gives this node.
#pragma once

#include "node/identity/own_archive.hpp"
#include "node/index/indexer.hpp"
#include "node/tasks/archive_watch.hpp"
#include "node/tasks/drain.hpp"
#include "node/tasks/pack_check.hpp"
#include "node/tasks/repair.hpp"

namespace cairn::node {

/// Safe on many threads.
class TaskRunner {
 public:
  /// Ends each comparison of the catalog with the archive's log.
  using Compare = std::function<void(const archive::Patience&)>;

  TaskRunner(Resources& node, OwnArchive& archive, ArchiveWatch& watch, Indexer& indexer, Compare compare)
      : node_(node), archive_(archive), watch_(watch), indexer_(indexer), compare_(std::move(compare)) {
    watch_.follow_reads(checker_.archive());
  }

  /// `done` runs on the task's thread, with a token that says whether the task was cancelled.
  void start(commit::TaskId id, commit::Task task,
             std::function<void(commit::TaskResult, const std::stop_token&)> done);
  void release(commit::TaskId id);
  void cancel(commit::TaskId id);
  void cancel_all();
  TransferWindow& uploads() { return drains_.large.window(); }
  void stop();

 private:
  struct Signals {
    std::stop_source work;
    std::stop_source hold;

    bool operator==(const Signals&) const = default;
  };

  Pool& pool_for(const commit::Task& task);
  commit::TaskResult run_until_fault(const commit::Task& task, const Signals& signals);
  commit::TaskResult run(const commit::Task& task, const Signals& signals);

  Resources& node_;
  OwnArchive& archive_;
  ArchiveWatch& watch_;
  Indexer& indexer_;
  const Compare compare_;
  std::atomic<Instant> may_be_full_until_;  ///< The archive, since a drain has failed.
  std::mutex mutex_;
  std::map<commit::TaskId, Signals> running_;
  // Apart, so that a slow archive never holds up a repair.
  Drains drains_{node_.memory.background / 4 * 3};
  Repairs repairs_{node_.memory.background / 4};
  // The others hold their memory while they give way on the link, and a commit must not wait behind them.
  // This stands in for the incoming shards of its version, whose writers have ended.
  Repairs awaited_repairs_{node_.memory.incoming_shards / 4};
  Background sweeps_{MiB, 8};
  PackChecker checker_{node_, watch_, drains_.large};
  // Near the host's limits a pool has one thread, and these must not wait for a drain or for each other.
  Pool builds_{256};
  Pool builds_on_base_{256};  ///< They may wait for the archive.
  Pool mendings_{256};
  Pool publications_{256};
  Pool others_{256};
};

}  // namespace cairn::node
