#include "client/segments/survey.hpp"

namespace cairn::client {
namespace {

constexpr std::size_t segments_per_round = 2048;

}  // namespace

commit::Holding Survey::Finding::holding(const commit::ClusterMap& map) const {
  commit::Holding found{segment.placement};
  for (std::uint32_t index = 0; index < segment.placement.shards(); ++index) {
    if ((in_place >> index & 1) == 0) continue;
    found.holders.push_back({static_cast<std::uint8_t>(segment.slot_of(index)),
                             map.holders(segment, index).front(), boots.at(index)});
  }
  return found;
}

void Survey::add(const format::SegmentRef& segment, bool shards, std::span<const NodeId> copy_on) {
  gathered_.push_back({segment});
  for (std::uint32_t index = 0; shards && index < segment.placement.shards(); ++index) {
    const format::ShardId id = segment.shard(index);
    const auto holders = map_->holders(segment, index);
    for (const NodeId node : holders) look_on(node, id, node == holders.front());
  }
  for (const NodeId node : copy_on) look_on(node, {segment.id, format::staged_copy}, false);
  if (gathered_.size() == segments_per_round) settle();
}

void Survey::look_on(NodeId node, const format::ShardId& id, bool in_place) {
  if (!asked_(node)) return;
  Question& question = questions_[{node, id.segment.pack.txn}];
  question.request.shards.push_back(id);
  question.subjects.push_back({static_cast<std::uint32_t>(gathered_.size() - 1), in_place});
}

void Survey::settle() {
  const auto questions = std::exchange(questions_, {});
  std::vector<Finding> findings = std::exchange(gathered_, {});
  std::vector<std::future<Result<protocol::FindShards::Reply>>> replies;
  replies.reserve(questions.size());
  for (const auto& [to, question] : questions)
    replies.push_back(links_.start(to.first, Lane::small, question.request, wait_));

  auto reply = replies.begin();
  for (const auto& [to, question] : questions) {
    auto found = await(*reply++);
    if (!found.ok()) {
      const Status why = failure(Errc::unavailable, "node {} did not say which shards it holds: {}", to.first,
                                 found.failure().message);
      for (const Subject& subject : question.subjects) findings[subject.finding].unanswered[to.first] = why;
      continue;
    }
    for (const std::uint32_t place : found.value().doubtful) {
      Finding& finding = findings[question.subjects.at(place).finding];
      const format::ShardId& id = question.request.shards[place];
      if (id.index == format::staged_copy) continue;
      finding.doubtful |= 1U << id.number();
      finding.doubting.insert(to.first);
    }
    for (const std::uint32_t place : found.value().held) {
      const Subject& subject = question.subjects.at(place);
      Finding& finding = findings[subject.finding];
      if (const format::ShardId& id = question.request.shards[place]; id.index == format::staged_copy) {
        finding.copy = true;
      } else {
        finding.held |= 1U << id.number();
        if (!subject.in_place) continue;
        finding.in_place |= 1U << id.number();
        finding.boots.at(id.number()) = found.value().boot;
      }
    }
  }
  round_(findings);
}

}  // namespace cairn::client
