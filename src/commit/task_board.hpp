// Work that the coordinator hands to nodes.
#pragma once

#include <functional>
#include <memory>

#include "commit/roster.hpp"

namespace cairn::commit {

class TaskBoard {
 public:
  /// A task under way. Dropping it cancels the task.
  class Running {
   public:
    Running(TaskBoard& board, TaskId id) : board_(board), id_(id) {}
    ~Running();
    Running(const Running&) = delete;
    Running& operator=(const Running&) = delete;

    /// Unavailable if its node went out of touch.
    const std::optional<TaskResult>& result() const { return board_.tasks_.at(id_).result; }
    /// Lets a held task go on.
    void release();

   private:
    TaskBoard& board_;
    TaskId id_;
  };
  using Handle = std::unique_ptr<Running>;

  explicit TaskBoard(Roster& roster) : roster_(roster) {}

  /// Runs it on `preferred` if that is up, or else on each node in turn. Null if none is up.
  Handle start(Task task, std::optional<NodeId> preferred = {});
  void finish(NodeId node, TaskId id, TaskResult result);
  void fail_all_on(NodeId node);

 private:
  struct Entry {
    NodeId node = 0;
    std::optional<TaskResult> result;
  };

  Roster& roster_;
  std::map<TaskId, Entry> tasks_;
  TaskId last_id_ = 0;
  NodeId last_node_ = 0;
};

/// A drain, repair or sweep of one version, cut into portions for many nodes. A portion that fails is tried
/// again elsewhere until the Spread is dropped.
class Spread {
 public:
  using MakeTask = std::function<Task(const Portion&)>;

  Spread(const Record& record, std::size_t nodes, MakeTask make);
  /// Tries each portion on one of `nodes` first.
  Spread(const Record& record, const std::vector<NodeId>& nodes, MakeTask make);

  /// Starts and collects portions. One that has failed waits for `rest` longer than usual. Returns whether
  /// all have succeeded.
  bool advance(TaskBoard& board, Millis now, Millis rest = 0ms);
  void release();
  bool mostly_done() const { return done_ * 4 >= parts_.size() * 3; }
  /// The latest failure of a portion that has not succeeded since; Lost before any other.
  Status trouble() const;
  const std::vector<Holding>& holdings() const { return holdings_; }

 private:
  struct Part {
    TaskBoard::Handle task;
    std::optional<NodeId> first_node;
    bool done = false;
    Status trouble;
    Millis retry_at{0};
  };

  format::FrameRef root_;
  MakeTask make_;
  std::vector<Part> parts_;
  std::size_t done_ = 0;
  std::vector<Holding> holdings_;
};

template <class Kind>
Task make_task(const Portion& portion) {
  return Kind{portion};
}

}  // namespace cairn::commit
