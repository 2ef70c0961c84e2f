#include "commit/protocol/drain_share.hpp"

#include <algorithm>

namespace cairn::commit {
namespace {

// Packs are dealt this many at a time, which bounds the memory. Nodes must agree on it, and on the rest of
// the rule: a change needs a new protocol version.
constexpr std::size_t hand_packs = 4096;

std::uint64_t end_of(const Pack& pack) { return std::uint64_t{pack.back().id.offset} + pack.back().length; }

void sort_largest_first(std::vector<Pack>& packs) {
  std::ranges::sort(packs, std::greater(),
                    [](const Pack& pack) { return std::pair(end_of(pack), pack.front().id); });
}

}  // namespace

DrainShare::DrainShare(const DrainTask& task) : share_(task.share), piece_(task.piece), pieces_(task.pieces) {
  if (task.share >= task.shares || task.shares > limits::nodes || piece_ >= pieces_)
    fail(Errc::invalid, "a drain has no share {} of {}", task.share, task.shares);
  loads_.resize(task.shares);
}

void DrainShare::add(const format::SegmentRef& segment) {
  if (undealt_.empty() || undealt_.back().back().id.pack != segment.id.pack) {
    if (undealt_.size() == hand_packs) deal();
    undealt_.emplace_back();
  }
  undealt_.back().push_back(segment);
}

std::vector<Pack> DrainShare::finish() {
  deal();
  sort_largest_first(own_);
  std::vector<Pack> piece;
  for (std::size_t i = piece_; i < own_.size(); i += pieces_) piece.push_back(std::move(own_[i]));
  return piece;
}

void DrainShare::deal() {
  sort_largest_first(undealt_);
  for (Pack& pack : undealt_) {
    const auto lightest = std::ranges::min_element(loads_);
    *lightest += end_of(pack);
    if (lightest == loads_.begin() + share_) own_.push_back(std::move(pack));
  }
  undealt_.clear();
}

}  // namespace cairn::commit
