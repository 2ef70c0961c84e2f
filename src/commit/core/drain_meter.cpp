#include "commit/core/drain_meter.hpp"

namespace cairn::commit {
namespace {

constexpr Millis window = 20s;
constexpr Millis sample_period = 250ms;
// A spell this long speaks for itself. Earlier ones may have been of small versions, which go slower.
constexpr Millis telling_spell = 2s;
// Nodes report every 100 ms, so less than this is mostly noise.
constexpr Millis shortest_measure = 300ms;
// Uploads that began together end together, and send nothing while the archive empties its buffers.
constexpr Millis longest_dip = 8s;
constexpr Millis stall = 10s;
constexpr double longest_forecast_ms = 1e12;

}  // namespace

std::optional<Millis> DrainPace::time_for(std::uint64_t stored_bytes) const {
  if (stored_bytes == 0) return 0ms;
  if (bytes_per_s == 0) return std::nullopt;
  const auto left = static_cast<double>(stored_bytes - std::min(stored_bytes, sent_bytes));
  const double ms = std::min(left * 1000 / static_cast<double>(bytes_per_s), longest_forecast_ms);
  // Even when all is sent, word of it has to reach the coordinator.
  return Millis(static_cast<Millis::rep>(ms) + 1);
}

void DrainMeter::hear(NodeId node, const NodeFacts& facts, bool new_session) {
  const std::uint64_t sent_bytes = facts.sent_bytes;
  const auto [before, archived] = std::exchange(counts_[node], {sent_bytes, facts.archived_bytes});
  if (new_session) return;
  if (facts.archived_bytes > archived) moved_ = now_.at;
  if (sent_bytes < before) undone_ += before - sent_bytes;
  if (sent_bytes <= before) return;
  const std::uint64_t redone = std::min(undone_, sent_bytes - before);
  const std::uint64_t progress = sent_bytes - before - redone;
  undone_ -= redone;
  now_.sent += progress;
  under_way_ += progress;
  // Uploads that will all fail may happen to overlap more than ever, so only a confirmed one ends a stall.
  if (progress > 0 && !stalled()) moved_ = now_.at;
}

bool DrainMeter::stalled() const { return busy_ && now_.at - moved_ >= stall; }

void DrainMeter::pass(Millis elapsed, bool busy) {
  busy_ = busy;
  if (!busy) {
    spell_ = now_;
    moved_ = now_.at;
    under_way_ = undone_ = 0;
    return;
  }
  now_.at += elapsed;
  if (now_.at - samples_.back().at >= sample_period) samples_.push_back(now_);
  while (now_.at - samples_.front().at > window) samples_.pop_front();
  // Time at a standstill says nothing of the rate once the drain moves again.
  if (stalled()) samples_ = {spell_ = now_};
}

DrainPace DrainMeter::pace() const {
  DrainPace pace{.sent_bytes = under_way_, .stalled = stalled()};
  const bool spell_tells = spell_.at > samples_.front().at && now_.at - spell_.at >= telling_spell;
  const Sample& from = spell_tells ? spell_ : samples_.front();
  if (const Millis time = now_.at - from.at; time >= shortest_measure)
    pace.bytes_per_s = (now_.sent - from.sent) * 1000 / time.count();
  return pace;
}

bool DrainMeter::link_is_full() const {
  if (samples_.size() < 2) return false;
  const Sample& lately = *std::find_if(samples_.begin(), samples_.end() - 2, [this](const Sample& sample) {
    return now_.at - sample.at <= longest_dip;
  });
  return (now_.sent - lately.sent) * 1000 / (now_.at - lately.at).count() > pace().bytes_per_s / 2;
}

}  // namespace cairn::commit
