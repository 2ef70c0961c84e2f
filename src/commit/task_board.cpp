#include "commit/task_board.hpp"

#include "commit/timing.hpp"

namespace cairn::commit {

TaskBoard::Running::~Running() {
  const Entry& entry = board_.tasks_.at(id_);
  if (!entry.result) board_.roster_.ruling(entry.node).cancelled.push_back(id_);
  board_.tasks_.erase(id_);
}

void TaskBoard::Running::release() {
  const Entry& entry = board_.tasks_.at(id_);
  if (!entry.result) board_.roster_.ruling(entry.node).released.push_back(id_);
}

TaskBoard::Handle TaskBoard::start(Task task, std::optional<NodeId> preferred) {
  for (std::uint32_t tried = 0; !preferred || !roster_.map().up(*preferred); ++tried) {
    if (tried == roster_.size()) return nullptr;
    preferred = last_node_ = (last_node_ + 1) % roster_.size();
  }
  tasks_[++last_id_] = {*preferred};
  roster_.ruling(*preferred).started.emplace_back(last_id_, std::move(task));
  return std::make_unique<Running>(*this, last_id_);
}

void TaskBoard::finish(NodeId node, TaskId id, TaskResult result) {
  const auto found = tasks_.find(id);
  if (found == tasks_.end() || found->second.node != node || found->second.result) return;
  found->second.result = std::move(result);
}

void TaskBoard::fail_all_on(NodeId node) {
  for (auto& [id, entry] : tasks_) {
    if (entry.node != node || entry.result) continue;
    entry.result = {.status = failure(Errc::unavailable, "node {} went out of touch", node)};
  }
}

Spread::Spread(const Record& record, std::size_t nodes, MakeTask make)
    : root_(record.root), make_(std::move(make)) {
  // Every portion reads the whole segment table, so a small version is not cut finely.
  const std::uint64_t worthwhile = 1 + record.totals.stored_bytes / (16 * MiB) + record.ranks / 16;
  parts_.resize(std::clamp<std::uint64_t>(nodes, 1, worthwhile));
}

Spread::Spread(const Record& record, const std::vector<NodeId>& nodes, MakeTask make)
    : Spread(record, nodes.size(), std::move(make)) {
  if (nodes.empty()) return;
  // Small versions must not all start at one node.
  std::size_t next = mix(number_of(record.txn)) % nodes.size();
  for (Part& part : parts_) part.first_node = nodes[next++ % nodes.size()];
}

bool Spread::advance(TaskBoard& board, Millis now, Millis rest) {
  for (std::uint32_t number = 0; number < parts_.size(); ++number) {
    Part& part = parts_[number];
    if (part.task && part.task->result()) {
      const TaskResult& result = *part.task->result();
      part.trouble = result.status;
      part.done = result.status.ok();
      part.retry_at = now + (result.status.code == Errc::lost ? timing::repair_retry : timing::task_retry);
      if (part.done) {
        ++done_;
        holdings_.insert(holdings_.end(), result.holdings.begin(), result.holdings.end());
      }
      part.task.reset();
    }
    if (!part.done && !part.task && (part.trouble.ok() || now >= part.retry_at + rest)) {
      part.task = board.start(make_({root_, number, static_cast<std::uint32_t>(parts_.size())}),
                              std::exchange(part.first_node, {}));
    }
  }
  return done_ == parts_.size();
}

void Spread::release() {
  for (const Part& part : parts_) {
    if (part.task) part.task->release();
  }
}

Status Spread::trouble() const {
  Status worst;
  for (const Part& part : parts_) {
    if (!part.trouble.ok() && worst.code != Errc::lost) worst = part.trouble;
  }
  return worst;
}

}  // namespace cairn::commit
