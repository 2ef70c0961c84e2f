// Work that the coordinator hands to nodes.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <ranges>

#include "commit/core/node_sessions.hpp"
#include "commit/protocol/holding_set.hpp"

namespace cairn::commit {

class TaskScheduler {
 public:
  /// A task under way. Dropping it cancels the task.
  class Running {
   public:
    Running(TaskScheduler& board, TaskId id) : board_(board), id_(id) {}
    ~Running();
    Running(const Running&) = delete;
    Running& operator=(const Running&) = delete;

    /// Unavailable if its node went out of touch.
    const std::optional<TaskResult>& result() const { return board_.tasks_.at(id_).result; }
    NodeId node() const { return board_.tasks_.at(id_).node; }
    std::size_t kind() const { return board_.tasks_.at(id_).kind; }
    /// Whether it has failed only because its node turned slow.
    bool recalled() const { return board_.tasks_.at(id_).recalled; }
    /// Lets a held task go on.
    void release();

   private:
    TaskScheduler& board_;
    TaskId id_;
  };
  using Handle = std::unique_ptr<Running>;

  explicit TaskScheduler(NodeSessions& roster) : roster_(roster) {}

  /// Runs it on `preferred` if that is up, or else on each node in turn. Null if none is up. It passes over
  /// the nodes that are slow at such work, unless that keeps failing on the others.
  Handle start(Task task, std::optional<NodeId> preferred = {});
  /// The next after that one that is up, or else itself.
  NodeId next_up(NodeId node) const;
  /// In a fixed turn, a task that has failed on that node could fall to it every time.
  void pass_over(NodeId node) {
    if ((last_node_ + 1) % roster_.size() == node) last_node_ = node;
  }
  /// Each work of that kind holds a copy while it fails, so that `use_count` tells how many do.
  using Failing = std::shared_ptr<std::monostate>;
  Failing failing(std::size_t kind) {
    return failing_.try_emplace(kind, std::make_shared<std::monostate>()).first->second;
  }
  void finish(NodeId node, TaskId id, TaskResult result);
  void fail_all_on(NodeId node);
  /// Fails the tasks whose nodes have turned slow, as if those had gone out of touch.
  void recall_from_slow_nodes();

 private:
  struct Entry {
    NodeId node = 0;
    std::size_t kind = 0;
    bool needs_archive = false;
    bool last_resort = false;  ///< Its node was slow from the start.
    bool recalled = false;
    std::optional<TaskResult> result;
  };

  bool is_slow(const Entry& entry) const;

  NodeSessions& roster_;
  std::map<TaskId, Entry> tasks_;
  TaskId last_id_ = 0;
  NodeId last_node_ = 0;
  std::array<std::uint32_t, std::variant_size_v<Task>> failures_in_a_row_{};
  std::map<std::size_t, Failing> failing_;
  MapStamp recalled_by_;
};

/// A drain, repair, check or sweep of one version, cut into portions for many nodes. A portion that fails is
/// tried again elsewhere until the Spread is dropped.
///
/// A small version has one portion for each node that works on it. A large one has many stretches for each,
/// and a node gets another whenever it ends one. So a failure costs one stretch, and all share a dead node's.
///
/// Work that fails gives up its place in any bounded set, however much of it there is. It is the tries that
/// are bounded: all such work of one kind takes turns. See journal/failing-work.md.
class Spread {
 public:
  using MakeTask = std::function<Task(const Portion&)>;

  /// For that many nodes, and a table of about that many segments.
  Spread(const format::FrameRef& root, std::uint64_t segments, std::size_t nodes, MakeTask make);
  /// For as many of the nodes as the version's size makes worthwhile.
  Spread(const Record& record, std::size_t nodes, MakeTask make);
  /// For a repair. Tries each portion on one of `nodes` first, and has several for each.
  Spread(const Record& record, const std::vector<NodeId>& nodes, MakeTask make);

  /// Has the first portion tried on that node first.
  void prefer(NodeId node) { lanes_.front().node = node; }
  /// Starts and collects portions. One that has failed waits for `rest` longer than usual. Returns whether
  /// all have succeeded.
  bool advance(TaskScheduler& board, Millis now, Millis rest = 0ms);
  void release();
  /// A try that hangs never fails. One that lasts longer than this begins again on the next node, which gets
  /// twice as long.
  void move_on_after(Millis patience) { patience_ = patience; }
  /// For work that someone waits for, and that is cheap to repeat. A try that has lasted a second since that
  /// time goes on beside another, on up to three nodes. It takes no turns with other work that fails.
  void race_from(Millis time) { races_from_ = time; }
  /// When a portion that had failed was last tried again.
  Millis retried() const { return retried_; }
  /// Of a portion that has not succeeded.
  unsigned most_tries() const { return std::ranges::max(lanes_ | std::views::transform(&Lane::tries)); }
  std::uint32_t done() const { return done_; }
  /// How many portions can run at once.
  std::size_t lanes() const { return lanes_.size(); }
  bool all_started() const { return dealt_ == portions_; }
  /// Whether three quarters of the last portions have succeeded.
  bool mostly_done() const { return (portions_ + more_pieces_ - done_) * std::size_t{4} <= lanes_.size(); }
  /// The latest failure of a portion that has not succeeded since; Lost before any other.
  Status trouble() const;
  bool fails() const { return failing_ != nullptr; }
  /// Whether a portion has failed on two nodes in a row, so that neither is to blame.
  bool keeps_failing() const { return std::ranges::any_of(lanes_, &Lane::failed_elsewhere); }
  /// Whether one has done so for some seconds, and not long ago. A later try may be sound, and take hours.
  bool stands_still(Millis now) const;
  /// Whether that is the latest failure of a portion that has not succeeded since.
  bool has_failed_with(Errc code) const {
    return std::ranges::any_of(lanes_, [code](const Lane& lane) { return lane.trouble.code == code; });
  }
  /// Whether the last try of some share of a drain could not read it.
  bool failed_to_read() const {
    return std::ranges::any_of(lanes_, [](const Lane& lane) { return !lane.unread_without.empty(); });
  }
  /// The same twice in a row, for want of nodes that are all still down.
  bool cannot_read(const ClusterMap& map) const;
  /// The nodes without which a portion's last try could not read it, if they are all `gone`.
  std::vector<NodeId> unread_without(const std::function<bool(NodeId)>& gone) const;
  std::vector<Holding> holdings() const { return holdings_.joined(); }
  const PackFindings& findings() const { return findings_; }

 private:
  /// Runs one portion after another.
  struct Lane {
    std::optional<std::uint32_t> portion;
    TaskScheduler::Handle task;
    std::vector<TaskScheduler::Handle> rivals;  ///< Earlier tries that still run.
    unsigned tries = 0;
    std::optional<NodeId> node;  ///< Where each is tried first.
    Status trouble;
    std::vector<NodeId> unread_without;  ///< Of the last result.
    bool unread_before = false;          ///< The one before it had the same.
    Millis began{0};                     ///< The last try.
    Millis ended{0};
    Millis failing_since{0};
    std::optional<NodeId> failed_on;
    bool failed_elsewhere = false;
    unsigned moves = 0;
    bool drains = false;
    std::uint32_t piece = 0;
    std::uint32_t pieces = 1;
  };

  Portion portion(std::uint32_t number) const;
  void collect(TaskScheduler& board, Lane& lane, Millis now);
  void race(TaskScheduler& board, Lane& lane, Millis now);
  Millis rest_of(const Lane& lane) const;
  /// Cuts its share into pieces, so that no node has to send two shares.
  void split(Lane& lane);

  format::FrameRef root_;
  MakeTask make_;
  bool in_stretches_;
  std::uint32_t portions_;
  std::deque<Lane> lanes_;
  std::uint32_t more_pieces_ = 0;
  std::uint32_t dealt_ = 0;
  std::uint32_t done_ = 0;
  std::optional<Millis> patience_;
  std::optional<Millis> races_from_;
  Millis retried_{0};
  TaskScheduler::Failing failing_;
  HoldingSet holdings_;
  PackFindings findings_;
};

/// In its own table. For a version of release 0.3.0 or earlier, there may be more.
std::uint64_t segments_of(const Record& record);
/// For one node that goes through all that the version has and borrows, a stretch at a time.
std::uint32_t stretches_in(const Record& record);

}  // namespace cairn::commit
