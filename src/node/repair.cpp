#include "node/repair.hpp"

#include "client/tiers/survey.hpp"
#include "client/write/shard_sender.hpp"
#include "commit/holding_set.hpp"
#include "format/parity.hpp"
#include "format/shard.hpp"
#include "node/peer_protocol.hpp"

namespace cairn::node {
namespace {

using namespace protocol;
using client::Lane;
using client::Survey;

constexpr client::Wait wait{.silence = 2s};

using Boots = std::map<NodeId, BootId>;

// They are asked before any shard is, so a node that restarts meanwhile is credited with nothing.
Boots boots_of(client::Links& links, const commit::ClusterMap& map) {
  std::map<NodeId, std::future<Result<BootId>>> replies;
  for (NodeId node = 0; node < links.size(); ++node) {
    if (map.up(node)) replies[node] = links.start(node, Lane::small, GetBoot{}, wait);
  }
  Boots boots;
  for (auto& [node, reply] : replies) boots[node] = reply.get().value();
  return boots;
}

struct Gap {
  std::uint8_t index;
  NodeId node;
};

std::vector<Buffer> rebuild(client::SegmentReader& reader, const format::SegmentRef& segment) {
  Buffer read = reader.read({segment, 0, segment.length}, background_read);
  const Buffer padded = Buffer::allocate(segment.length + format::cut_padding_bytes);
  std::copy_n(read.data(), read.size(), padded.data());
  read = {};
  return format::cut(segment, padded);
}

/// The most that `fill` holds at once: all the shards, and the segment that is made of them.
std::size_t memory_to_fill(const format::SegmentRef& segment) {
  return format::footprint_of(segment) + segment.length;
}

void fill(client::Links& links, client::SegmentReader& reader, const format::SegmentRef& segment,
          const std::vector<Gap>& gaps, commit::Holding& holding) {
  const std::vector<Buffer> shards = rebuild(reader, segment);
  std::vector<std::future<Result<Stored>>> replies;
  replies.reserve(gaps.size());
  for (const Gap& gap : gaps) {
    replies.push_back(links.start(gap.node, Lane::bulk_write, PutShard{Priority::background}, wait,
                                  client::shard_record({segment.id, gap.index}, shards[gap.index])));
  }
  auto reply = replies.begin();
  for (const Gap& gap : gaps) {
    auto stored = (reply++)->get();
    if (!stored.ok()) continue;
    holding.holders.push_back(
        {static_cast<std::uint8_t>(segment.slot_of(gap.index)), gap.node, stored.value().boot});
  }
}

}  // namespace

std::vector<commit::Holding> repair(Resources& node, Background& background, const commit::Portion& portion,
                                    const std::stop_token& stop) {
  client::SegmentReader reader(node.session, {background_patience, stop});
  const auto map = node.links().map();
  const Boots boots = boots_of(node.links(), *map);

  std::mutex mutex;
  commit::HoldingSet holdings;
  const auto note = [&](const commit::Holding& holding) {
    const std::lock_guard lock(mutex);
    holdings.add(holding);
  };
  const auto mend = [&](const std::vector<Survey::Finding>& findings) {
    check_stop(stop);
    std::vector<Background::Job> jobs;
    for (const Survey::Finding& finding : findings) {
      if (!finding.unanswered.empty()) raise(finding.unanswered.begin()->second);
      const format::SegmentRef& segment = finding.segment;
      commit::Holding holding{segment.placement};
      std::vector<Gap> gaps;
      for (std::uint32_t index = 0; index < segment.placement.shards(); ++index) {
        const auto slot = map->holders(segment, index);
        if (slot.empty() || !boots.contains(slot.front())) continue;
        if ((finding.in_place >> index & 1) != 0) {
          holding.holders.push_back(
              {static_cast<std::uint8_t>(segment.slot_of(index)), slot.front(), boots.at(slot.front())});
        } else {
          gaps.push_back({static_cast<std::uint8_t>(index), slot.front()});
        }
      }
      if (gaps.empty()) {
        note(holding);
        continue;
      }
      jobs.push_back({memory_to_fill(segment), [&, gaps, holding]() mutable {
                        fill(node.links(), reader, segment, gaps, holding);
                        note(holding);
                      }});
    }
    background.run_all(jobs, stop);
  };
  Survey survey(node.links(), map, [&](NodeId other) { return boots.contains(other); }, wait, mend);
  // Only the drain needs whole packs. Segments are many more, so they divide more evenly.
  std::uint64_t place = 0;
  visit_portion({portion.root}, reader, [&](const format::SegmentRef& segment) {
    if (portion.covers_segment(place++)) survey.add(segment);
  });
  survey.settle();
  return holdings.joined();
}

}  // namespace cairn::node
