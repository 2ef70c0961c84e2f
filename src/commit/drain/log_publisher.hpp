// Compares the catalog with the archive's log, and appends the drained versions and every change to them. One
// entry is under way at a time.
#pragma once

#include "commit/drain/log_repair.hpp"
#include "commit/drain/version_drains.hpp"

namespace cairn::commit {

class LogPublisher {
 public:
  /// What the last tries have shown of the log. One whose node went out of touch shows nothing.
  enum class Log : std::uint8_t {
    untried,
    sound,    ///< It has been read to its end.
    failing,  ///< No version enters it until it has been again.
    behind,   ///< The same, and a node has found it behind the catalog, as an older copy is.
  };

  LogPublisher(CoordinatorState& state, VersionDrains& drains, LogRepair& log_repair)
      : state_(state), drains_(drains), log_repair_(log_repair) {}

  /// Records what has reached the log.
  void collect();
  /// Starts the next entry, or a read, if one is due.
  void advance();
  /// Lets the next entry go into an archive that is behind the catalog. Returns false if it is not behind.
  bool take_older_archive();

  Log log() const { return log_; }
  /// Whether the log has been sound at some time in this term.
  bool compared() const { return compared_; }
  bool takes_older() const { return takes_older_; }
  bool busy() const { return publishing_ != nullptr; }
  const Status& trouble() const { return trouble_; }
  /// Whether some change waits for an archive that has refused it, or has been silent for that long.
  bool is_stuck(Millis patience) const;
  void describe(Health& health) const;

 private:
  /// The log has that revision of a record, which counts only once a later entry has rewritten its copy.
  struct StaleCopy {
    Millis since;
    Millis due{0};
    std::uint32_t revision = 0;
    std::string cause;
  };

  void finish(const TaskResult& result);
  void record_entry(const TaskResult& result);

  CoordinatorState& state_;
  VersionDrains& drains_;
  LogRepair& log_repair_;
  Log log_ = Log::untried;
  bool compared_ = false;
  bool takes_older_ = false;  ///< The administrator has ordered that, and no entry has gone in since.
  Status trouble_;

  TaskScheduler::Handle publishing_;
  bool appending_ = false;         ///< That task does not only read.
  std::vector<Record> published_;  ///< What that task carries.
  LogQueue::Lane last_lane_;       ///< The last to have a turn in an entry.
  std::map<TxnId, StaleCopy> stale_copies_;
  Millis publish_at_{0};
  Millis sent_at_{0};
  /// It publishes next. In a fixed turn, the entry could fall to a node with the wrong archive every time.
  std::optional<NodeId> reached_log_;
};

}  // namespace cairn::commit
