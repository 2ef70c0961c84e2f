#include "commit/core/task_scheduler.hpp"

#include "commit/protocol/timing.hpp"
#include "format/slot_table.hpp"

namespace cairn::commit {
namespace {

// Each stretch also reads a few pages to find its place, so they are not made finer than this.
constexpr std::uint64_t least_stretch_segments = 256;
constexpr std::uint64_t most_stretches_per_node = 32;
// One fills the links while the other starts or ends.
constexpr std::size_t portions_at_once = 2;
// Nodes repair at uneven rates, so even a small table is dealt in rounds, and the faster ones take more.
constexpr std::uint64_t least_round_bytes = 20 * MiB;
// A commit waits for the last node, and only some of the segments need work.
constexpr std::uint64_t least_awaited_round_bytes = 4 * MiB;
constexpr std::uint64_t most_rounds = 8;
constexpr std::uint32_t most_pieces_of_a_share = 16;
constexpr std::uint32_t failures_before_last_resort = 3;
// Of the works of one kind that fail, about so many are tried at a time.
constexpr long most_retried = 16;
// A try that was longer did more than fail.
constexpr Millis longest_failure = 30s;
constexpr Millis passing_fault = 10s;
constexpr Millis rival_after = 1s;
constexpr std::size_t most_rivals = 2;

std::size_t stretches_for(std::uint64_t segments, std::size_t nodes) {
  return nodes * std::min(divide_up(segments, nodes * least_stretch_segments), most_stretches_per_node);
}

}  // namespace

TaskScheduler::Running::~Running() {
  const Entry& entry = board_.tasks_.at(id_);
  if (!entry.result) board_.roster_.ruling(entry.node).cancelled.push_back(id_);
  board_.tasks_.erase(id_);
}

void TaskScheduler::Running::release() {
  const Entry& entry = board_.tasks_.at(id_);
  if (!entry.result) board_.roster_.ruling(entry.node).released.push_back(id_);
}

TaskScheduler::Handle TaskScheduler::start(Task task, std::optional<NodeId> preferred) {
  Entry entry{0, task.index(), needs_archive(task)};
  // No other node can do a node's part in the repair of an open version.
  const auto* repair = std::get_if<RepairTask>(&task);
  const bool bound = repair != nullptr && repair->open != TxnId::none;
  const bool choosy = !bound && failures_in_a_row_.at(entry.kind) < failures_before_last_resort;
  for (std::uint32_t tried = 0;; ++tried) {
    entry.node = preferred.value_or(0);
    entry.last_resort = bound || is_slow(entry);
    const bool passed_over = entry.last_resort && choosy && tried <= roster_.size();
    if (preferred && roster_.map().up(entry.node) && !passed_over) break;
    if (tried == 2 * roster_.size()) return nullptr;
    preferred = last_node_ = (last_node_ + 1) % roster_.size();
  }
  tasks_[++last_id_] = entry;
  roster_.ruling(entry.node).started.emplace_back(last_id_, std::move(task));
  return std::make_unique<Running>(*this, last_id_);
}

NodeId TaskScheduler::next_up(NodeId node) const {
  NodeId next = (node + 1) % roster_.size();
  while (next != node && !roster_.map().up(next)) next = (next + 1) % roster_.size();
  return next;
}

void TaskScheduler::finish(NodeId node, TaskId id, TaskResult result) {
  const auto found = tasks_.find(id);
  if (found == tasks_.end() || found->second.node != node || found->second.result) return;
  std::uint32_t& failures = failures_in_a_row_.at(found->second.kind);
  failures = result.status.ok() ? 0 : failures + 1;
  found->second.result = std::move(result);
}

// A task's shards lie on all nodes, so its own node's disk matters no more than another's.
bool TaskScheduler::is_slow(const Entry& entry) const {
  const SlowParts slow = roster_.map().slow_parts(entry.node);
  return slow.link || (slow.archive && entry.needs_archive);
}

void TaskScheduler::recall_from_slow_nodes() {
  if (std::exchange(recalled_by_, roster_.map().stamp) == roster_.map().stamp) return;
  for (auto& [id, entry] : tasks_) {
    if (entry.result || entry.last_resort || !is_slow(entry)) continue;
    entry.recalled = true;
    entry.result = {.status = failure(Errc::unavailable, "node {} is slow", entry.node), .abandoned = true};
    roster_.ruling(entry.node).cancelled.push_back(id);
  }
}

void TaskScheduler::fail_all_on(NodeId node) {
  for (auto& [id, entry] : tasks_) {
    if (entry.node != node || entry.result) continue;
    entry.result = {.status = failure(Errc::unavailable, "node {} went out of touch", node),
                    .abandoned = true};
  }
}

std::uint64_t segments_of(const Record& record) {
  return std::max(record.totals.segments, record.totals.stored_bytes / limits::segment_bytes);
}

std::uint32_t stretches_in(const Record& record) {
  const std::uint64_t segments = std::max(segments_of(record), record.totals.bytes / limits::segment_bytes);
  return static_cast<std::uint32_t>(1 + segments / format::small_table_segments);
}

Spread::Spread(const format::FrameRef& root, std::uint64_t segments, std::size_t nodes, MakeTask make)
    : root_(root), make_(std::move(make)), in_stretches_(segments > format::small_table_segments) {
  nodes = std::max<std::size_t>(nodes, 1);
  portions_ = in_stretches_ ? stretches_for(segments, nodes) : nodes;
  lanes_.resize(std::min<std::size_t>(portions_, nodes * portions_at_once));
}

// Every portion of a small version reads the whole segment table, so it is not cut finely.
Spread::Spread(const Record& record, std::size_t nodes, MakeTask make)
    : Spread(record.root, segments_of(record),
             std::min(nodes, 1 + record.totals.stored_bytes / (16 * MiB) + record.ranks / 16),
             std::move(make)) {}

Spread::Spread(const Record& record, const std::vector<NodeId>& nodes, MakeTask make)
    : Spread(record, nodes.size(), std::move(make)) {
  if (nodes.empty()) return;
  if (!in_stretches_) {
    const Task task = make_(portion(0));
    const auto* repair = std::get_if<RepairTask>(&task);
    const std::uint64_t round =
        repair != nullptr && repair->awaited ? least_awaited_round_bytes : least_round_bytes;
    portions_ *= std::clamp<std::uint64_t>(record.totals.stored_bytes / portions_ / round, 1, most_rounds);
    lanes_.resize(std::min(std::size_t{portions_}, lanes_.size() * portions_at_once));
  }
  // Small versions must not all start at one node.
  std::size_t next = mix(number_of(record.txn)) % nodes.size();
  for (Lane& lane : lanes_) lane.node = nodes[next++ % nodes.size()];
}

Portion Spread::portion(std::uint32_t number) const {
  return in_stretches_ ? Portion{.root = root_, .stretch = {number, portions_}}
                       : Portion{root_, number, portions_};
}

void Spread::split(Lane& lane) {
  if (!lane.drains || in_stretches_ || lane.pieces > 1) return;
  lane.pieces = std::min(portions_, most_pieces_of_a_share);
  for (std::uint32_t piece = 1; piece < lane.pieces; ++piece, ++more_pieces_)
    lanes_.push_back({.portion = lane.portion, .piece = piece, .pieces = lane.pieces});
}

void Spread::collect(TaskScheduler& board, Lane& lane, Millis now) {
  if (lane.task->recalled()) {
    lane.task.reset();
    return split(lane);
  }
  const TaskResult& result = *lane.task->result();
  if (std::exchange(lane.trouble, result.status).ok()) lane.failing_since = now;
  lane.unread_before = std::exchange(lane.unread_without, result.unread_without) == result.unread_without;
  lane.ended = now;
  if (result.status.ok()) {
    ++done_;
    holdings_.add(result.holdings);
    findings_.add(result.packs);
    lane.portion.reset();
    lane.rivals.clear();
    lane.tries = 0;
    lane.failed_on.reset();
    lane.failed_elsewhere = false;
    if (fails() && trouble().ok()) failing_.reset();
  } else {
    failing_ = races_from_ ? std::make_shared<std::monostate>() : board.failing(lane.task->kind());
    if (const NodeId node = lane.task->node(); !result.abandoned)
      lane.failed_elsewhere |= std::exchange(lane.failed_on, node).value_or(node) != node;
  }
  lane.task.reset();
}

void Spread::race(TaskScheduler& board, Lane& lane, Millis now) {
  const auto has_ended = [](const auto& one) { return one->result().has_value(); };
  if (lane.task) lane.rivals.push_back(std::move(lane.task));
  for (auto ended = std::ranges::find_if(lane.rivals, has_ended); ended != lane.rivals.end();
       ended = std::ranges::find_if(lane.rivals, has_ended)) {
    lane.task = std::move(*ended);
    lane.rivals.erase(ended);
    collect(board, lane, now);
  }
  if (lane.rivals.empty()) return;
  lane.task = std::move(lane.rivals.back());
  lane.rivals.pop_back();
  if (lane.rivals.size() == most_rivals || now - std::max(lane.began, *races_from_) < rival_after) return;
  NodeId node = board.next_up(lane.task->node());
  const auto is_there = [&node](const auto& one) { return one->node() == node; };
  for (std::size_t left = most_rivals; left > 0 && std::ranges::any_of(lane.rivals, is_there); --left)
    node = board.next_up(node);
  if (is_there(lane.task) || std::ranges::any_of(lane.rivals, is_there)) return;
  TaskScheduler::Handle next = board.start(make_(portion(lane.portion.value())), node);
  if (!next) return;
  lane.rivals.push_back(std::exchange(lane.task, std::move(next)));
  lane.began = now;
  ++lane.tries;
}

// It never rests for longer than it has been failing, so a passing fault costs no wait behind the hopeless.
Millis Spread::rest_of(const Lane& lane) const {
  const Millis least = lane.trouble.code == Errc::lost ? timing::repair_retry : timing::task_retry;
  const Millis turn = std::clamp(lane.ended - lane.began, timing::task_retry, longest_failure);
  return least + std::min(lane.ended - lane.failing_since, turn * (failing_.use_count() / most_retried));
}

bool Spread::advance(TaskScheduler& board, Millis now, Millis rest) {
  // NOLINTNEXTLINE(modernize-loop-convert): a split adds lanes.
  for (std::size_t number = 0; number < lanes_.size(); ++number) {
    Lane& lane = lanes_[number];
    if (lane.task && lane.task->result()) collect(board, lane, now);
    if (races_from_) race(board, lane, now);
    if (lane.task && patience_ && now - lane.began > *patience_ * (std::int64_t{1} << lane.moves)) {
      board.pass_over(lane.task->node());
      lane.task.reset();
      lane.node.reset();
      ++lane.moves;
    }
    if (!lane.portion && !all_started()) lane.portion = dealt_++;
    const bool first_try = lane.trouble.ok();
    if (!lane.portion || lane.task || (!first_try && now < lane.ended + rest_of(lane) + rest)) continue;
    Task task = make_(portion(*lane.portion));
    if (auto* share = std::get_if<DrainTask>(&task)) {
      lane.drains = true;
      share->piece = lane.piece;
      share->pieces = lane.pieces;
    }
    if (lane.failed_on) board.pass_over(*lane.failed_on);
    lane.began = now;
    ++lane.tries;
    if (!first_try) retried_ = now;
    lane.task = board.start(std::move(task), first_try ? lane.node : std::nullopt);
    if (lane.task && !lane.node) lane.node = lane.task->node();
  }
  return done_ == portions_ + more_pieces_;
}

void Spread::release() {
  for (const Lane& lane : lanes_) {
    if (lane.task) lane.task->release();
  }
}

// Every committed version can be read without any one node, and one failure may be the reader's own.
bool Spread::cannot_read(const ClusterMap& map) const {
  return std::ranges::any_of(lanes_, [&](const Lane& lane) {
    return lane.unread_before && lane.unread_without.size() > 1 &&
           std::ranges::none_of(lane.unread_without, [&](NodeId node) { return map.up(node); });
  });
}

std::vector<NodeId> Spread::unread_without(const std::function<bool(NodeId)>& gone) const {
  for (const Lane& lane : lanes_) {
    if (!lane.unread_without.empty() && std::ranges::all_of(lane.unread_without, gone))
      return lane.unread_without;
  }
  return {};
}

bool Spread::stands_still(Millis now) const {
  return std::ranges::any_of(lanes_, [now](const Lane& lane) {
    return lane.failed_elsewhere && lane.ended - lane.failing_since >= passing_fault &&
           now - lane.ended < 2 * longest_failure;
  });
}

Status Spread::trouble() const {
  Status worst;
  for (const Lane& lane : lanes_) {
    if (!lane.trouble.ok() && worst.code != Errc::lost) worst = lane.trouble;
  }
  return worst;
}

}  // namespace cairn::commit
