#include "commit/core/shares.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace cairn::commit {
namespace {

constexpr Millis intake_period = 2 * timing::node_beat;
// Most nodes must have worked that long and taken that many, or chance would decide.
constexpr std::uint64_t least_round_ms = 350;
constexpr std::uint64_t least_round_shards = 32;
constexpr std::uint32_t remembered_rounds = 4;

// From this part of its peers' speed, a node gets a full share.
constexpr double equal_speed = 0.85;
// A node that ends early costs little, and one that ends late holds up all.
constexpr double share_margin = 0.92;
constexpr double least_share = 0.1;
// A node's bytes are late if they wait this many times as long as its peers', and the next longer.
constexpr double late_factor = 1.15;
constexpr double late_ms = 100;
// Where they wait this many times as long, the peers have no queue, and could take the next times as much.
constexpr double starving_factor = 4;
constexpr double unused_speed = 1.25;
// Only a larger share can show that a node has more speed than it needs. Behind a queue that shows late.
constexpr double growth_with_slack = 1.08;
constexpr double growth_with_a_queue = 1.004;

std::map<NodeId, Intake> intake_between(const std::map<NodeId, Intake>& from,
                                        const std::map<NodeId, Intake>& to) {
  std::map<NodeId, Intake> all;
  for (const auto& [node, end] : to) {
    if (!from.contains(node)) continue;
    const Intake& start = from.at(node);
    if (end.clock_ms <= start.clock_ms || end.bytes < start.bytes) continue;
    all[node] = {end.clock_ms - start.clock_ms, end.shards - start.shards, end.bytes - start.bytes,
                 end.byte_ms - start.byte_ms};
  }
  return all;
}

bool most_have(const std::map<NodeId, Intake>& intakes, const auto& test) {
  return 2 * std::ranges::count_if(intakes | std::views::values, test) > std::ssize(intakes);
}

double intake_rate(const Intake& intake) {
  return static_cast<double>(intake.bytes) / static_cast<double>(intake.clock_ms);
}

double mean_wait_ms(const Intake& intake) {
  return static_cast<double>(intake.byte_ms) / static_cast<double>(intake.bytes + 1);
}

}  // namespace

void Shares::observe(const LiveFacts& nodes, Millis now) {
  if (now - last_at_ < intake_period) return;
  last_at_ = now;
  shares_.resize(nodes.size(), 1);
  Intakes latest;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (nodes[node] != nullptr) latest[node] = nodes[node]->intake;
  }
  const auto worked = [](const Intake& intake) { return intake.bytes > 0 || intake.byte_ms > 0; };
  const auto enough = [](const Intake& intake) {
    return intake.clock_ms >= least_round_ms && intake.shards >= least_round_shards;
  };
  // A round counts only if the work goes on after it. In a checkpoint's tail, the slowest take the most.
  if (!most_have(intake_between(last_, latest), worked)) {
    began_ = latest;
  } else if (const Intakes round = intake_between(began_, last_); most_have(round, enough)) {
    judge(round);
    began_ = last_;
  }
  last_ = std::move(latest);
}

void Shares::relieve(NodeId node) {
  relieved_ = node;
  reliefs_.resize(std::max<std::size_t>(reliefs_.size(), node + 1));
  reliefs_[node] = 100;
}

// A node's peers are the half that took the most. One that took less may just have been sent less, so its
// share falls only if its bytes also waited longer.
void Shares::judge(const Intakes& round) {
  std::vector<Intake> peers;
  std::ranges::copy(round | std::views::values, std::back_inserter(peers));
  std::ranges::sort(peers, std::greater(), intake_rate);
  peers.resize((peers.size() + 1) / 2);
  const double usual_rate = intake_rate(peers[peers.size() / 2]);
  std::ranges::sort(peers, {}, mean_wait_ms);
  const double usual_wait = mean_wait_ms(peers[peers.size() / 2]);

  rounds_ = std::min(rounds_ + 1, remembered_rounds);
  for (const auto& [node, intake] : round) {
    if (node == relieved_) continue;
    const double wait = mean_wait_ms(intake);
    const bool late = wait > late_factor * usual_wait + late_ms;
    double speed = intake_rate(intake) / usual_rate;
    if (late && wait > starving_factor * usual_wait) speed /= unused_speed;
    const bool has_slack = wait < late_ms || starving_factor * wait < usual_wait;
    double& share = shares_[node];
    const double least = late ? least_share : share * (has_slack ? growth_with_slack : growth_with_a_queue);
    const double due = std::max(speed >= equal_speed ? 1 : speed * share_margin, least);
    share = std::min(share + (due - share) / rounds_, 1.0);
    const auto relief = static_cast<std::uint8_t>(std::lround(100 * (1 - share)));
    if (relief > 0) reliefs_.resize(shares_.size());
    if (node < reliefs_.size()) reliefs_[node] = relief;
  }
}

}  // namespace cairn::commit
