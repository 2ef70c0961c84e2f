#include "client/tiers/survey.hpp"

#include "client/read/segment_reader.hpp"

namespace cairn::client {
namespace {

constexpr std::size_t segments_per_round = 2048;

}  // namespace

void Survey::add(const format::SegmentRef& segment, bool shards, bool copy) {
  gathered_.push_back({segment.placement.data_shards()});
  const auto map = links_.map();
  for (std::uint32_t index = 0; shards && index < segment.placement.shards(); ++index) {
    const format::ShardId id{segment.id, static_cast<std::uint8_t>(index)};
    for (const NodeId node : map->holders(segment, index)) look_on(node, id);
  }
  if (copy) look_on(owner_of(links_, segment.id), {segment.id, format::staged_copy});
  if (gathered_.size() == segments_per_round) settle();
}

void Survey::look_on(NodeId node, const format::ShardId& id) {
  if (node >= answering_.size() || !answering_[node]) return;
  Question& question = questions_[{node, id.segment.pack.txn}];
  question.request.shards.push_back(id);
  question.segments.push_back(gathered_.size() - 1);
}

void Survey::settle() {
  const auto questions = std::exchange(questions_, {});
  std::vector<Tally> tallies = std::exchange(gathered_, {});
  std::vector<std::future<Result<protocol::FindShards::Reply>>> replies;
  replies.reserve(questions.size());
  for (const auto& [to, question] : questions)
    replies.push_back(links_.start(to.first, Lane::small, question.request, wait_));

  auto reply = replies.begin();
  for (const auto& [to, question] : questions) {
    auto found = await(*reply++);
    if (!found.ok()) continue;
    for (const std::uint32_t place : found.value()) {
      Tally& tally = tallies[question.segments.at(place)];
      const std::uint8_t index = question.request.shards[place].index;
      if (index == format::staged_copy) {
        tally.copy = true;
      } else {
        tally.shards |= 1U << index;
      }
    }
  }
  for (const Tally& tally : tallies) {
    if (!tally.copy && std::cmp_less(std::popcount(tally.shards), tally.needed))
      fail(Errc::not_found, "a segment is not in the buffer");
  }
}

}  // namespace cairn::client
