#include "commit/core/update_queue.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t piece_bytes = SendWindow::most_bytes / 4;

}  // namespace

template <class List>
void UpdateQueue::deal(NodeUpdate& first, List NodeUpdate::* list) {
  if ((first.*list).empty()) return;
  const std::size_t bytes = serial::encode(first.*list).size();
  if (&first == &waiting_.back().ruling && waiting_.back().bytes + bytes <= piece_bytes) {
    waiting_.back().bytes += bytes;
    return;
  }
  for (auto& item : std::exchange(first.*list, {})) {
    if (waiting_.back().bytes >= piece_bytes)
      waiting_.push_back({{.serving = first.serving, .halted = first.halted, .holdup = first.holdup}});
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
  deal(first, &NodeUpdate::commits);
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
