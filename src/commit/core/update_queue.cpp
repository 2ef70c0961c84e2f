#include "commit/core/update_queue.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t piece_bytes = SendWindow::most_bytes / 4;

std::size_t wire_bytes(const auto& list) { return serial::encode(list).size(); }

// Encoding a large job's verdicts a second time would be a large part of the coordinator's work. Those of one
// version and state differ only in the digits of a few numbers.
std::size_t wire_bytes(const std::vector<std::pair<PartyId, Verdict>>& verdicts) {
  constexpr std::size_t digits = 16;
  std::size_t bytes = 0;
  std::size_t each = 0;
  const Verdict* last = nullptr;
  for (const auto& item : verdicts) {
    const Verdict& verdict = item.second;
    if (last == nullptr || verdict.txn != last->txn || verdict.state != last->state || !verdict.ending.ok())
      each = serial::encode(item).size() + digits;
    last = &verdict;
    bytes += each;
  }
  return bytes;
}

}  // namespace

template <class List>
void UpdateQueue::deal(NodeUpdate& first, List NodeUpdate::* list) {
  if ((first.*list).empty()) return;
  const std::size_t bytes = wire_bytes(first.*list);
  if (&first == &waiting_.back().ruling && waiting_.back().bytes + bytes <= piece_bytes) {
    waiting_.back().bytes += bytes;
    return;
  }
  for (auto& item : std::exchange(first.*list, {})) {
    if (waiting_.back().bytes >= piece_bytes)
      waiting_.push_back(
          {{.serving = first.serving, .halted = first.halted, .uncompared = first.uncompared}});
    Piece& piece = waiting_.back();
    piece.bytes += serial::encode(item).size();
    (piece.ruling.*list).insert((piece.ruling.*list).end(), std::move(item));
  }
}

void UpdateQueue::push(NodeUpdate ruling) {
  const bool listed = std::exchange(ruling.listed, false);
  NodeUpdate& first = waiting_.emplace_back(Piece{std::move(ruling)}).ruling;
  // In the order in which a node takes them in.
  deal(first, &NodeUpdate::verdicts);
  deal(first, &NodeUpdate::dismissed);
  deal(first, &NodeUpdate::copies);
  deal(first, &NodeUpdate::started);
  deal(first, &NodeUpdate::cancelled);
  deal(first, &NodeUpdate::released);
  deal(first, &NodeUpdate::committed);
  deal(first, &NodeUpdate::fates);
  deal(first, &NodeUpdate::doubted);
  waiting_.back().ruling.listed = listed;
}

std::optional<NodeUpdate> UpdateQueue::pop() {
  if (waiting_.empty() || !window_.open()) return std::nullopt;
  Piece piece = std::move(waiting_.front());
  waiting_.pop_front();
  window_.begin();
  window_.add(piece.bytes);
  piece.ruling.more |= !window_.open();
  return std::move(piece.ruling);
}

}  // namespace cairn::commit
