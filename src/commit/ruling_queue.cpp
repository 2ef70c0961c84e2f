#include "commit/ruling_queue.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t piece_bytes = SendWindow::most_bytes / 4;

}  // namespace

template <class List>
void RulingQueue::deal(Ruling& first, List Ruling::* list) {
  if ((first.*list).empty()) return;
  const std::size_t bytes = serial::encode(first.*list).size();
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

void RulingQueue::push(Ruling ruling) {
  const bool listed = std::exchange(ruling.listed, false);
  Ruling& first = waiting_.emplace_back(Piece{std::move(ruling)}).ruling;
  // In the order in which a node takes them in.
  deal(first, &Ruling::verdicts);
  deal(first, &Ruling::dismissed);
  deal(first, &Ruling::copies);
  deal(first, &Ruling::started);
  deal(first, &Ruling::cancelled);
  deal(first, &Ruling::released);
  deal(first, &Ruling::committed);
  deal(first, &Ruling::fates);
  deal(first, &Ruling::doubted);
  waiting_.back().ruling.listed = listed;
}

std::optional<Ruling> RulingQueue::pop() {
  if (waiting_.empty() || !window_.open()) return std::nullopt;
  Piece piece = std::move(waiting_.front());
  waiting_.pop_front();
  window_.begin();
  window_.add(piece.bytes);
  piece.ruling.more |= !window_.open();
  return std::move(piece.ruling);
}

}  // namespace cairn::commit
