#include "commit/core/reply_gate.hpp"

#include <algorithm>

namespace cairn::commit {

void ReplyGate::add(std::vector<catalog::Change> changes) {
  if (changes.empty()) return;
  std::ranges::move(changes, std::back_inserter(changes_));
  confirm_first();
}

void ReplyGate::confirm_first() {
  last_write_ = begun_ + 1;
  wanted_ = true;
}

void ReplyGate::add(Ticket ticket, Answer answer) {
  answers_.push_back({begun_ + 1, {ticket, std::move(answer)}});
  wanted_ = true;
}

std::optional<std::vector<catalog::Change>> ReplyGate::begin_flush() {
  if (!wanted_ || done_ < begun_) return std::nullopt;
  wanted_ = false;
  ++begun_;
  return std::exchange(changes_, {});
}

Output ReplyGate::release() {
  Output output;
  const auto move_ready = [this](auto& held, auto& out) {
    for (; !held.empty() && held.front().flush <= done_; held.pop_front()) {
      out.push_back(std::move(held.front().item));
    }
  };
  move_ready(rulings_, output.rulings);
  move_ready(answers_, output.answers);
  move_ready(events_, output.events);
  return output;
}

}  // namespace cairn::commit
