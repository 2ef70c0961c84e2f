#include "node/repair.hpp"

#include "client/read/open_index.hpp"
#include "client/write/shard_sender.hpp"
#include "format/entry.hpp"
#include "format/parity.hpp"
#include "node/peer_protocol.hpp"

namespace cairn::node {
namespace {

using namespace protocol;
using client::Lane;

constexpr client::Wait wait{.silence = 2s};

// What each node that is up holds of a portion.
class Survey {
 public:
  Survey(client::Links& links, const commit::Portion& portion) : map_(links.map()), nodes_(links.size()) {
    std::map<NodeId, std::future<Result<Inventory>>> replies;
    for (NodeId node = 0; node < links.size(); ++node) {
      if (map_->up(node)) replies[node] = links.start(node, Lane::small, GetInventory{portion}, wait);
    }
    for (auto& [node, reply] : replies) {
      nodes_[node] = std::move(reply.get().value());
      std::ranges::sort(nodes_[node].shards);
    }
  }

  const commit::ClusterMap& map() const { return *map_; }

  std::optional<commit::Holder> holder(const format::SegmentRef& segment, std::uint8_t index,
                                       NodeId node) const {
    if (!std::ranges::binary_search(nodes_.at(node).shards, format::ShardId{segment.id, index}))
      return std::nullopt;
    return commit::Holder{static_cast<std::uint8_t>(segment.slot_of(index)), node, nodes_[node].boot};
  }

 private:
  std::shared_ptr<const commit::ClusterMap> map_;
  std::vector<Inventory> nodes_;
};

struct Gap {
  std::uint8_t index;
  NodeId node;
};

void fill(client::Links& links, client::SegmentReader& reader, const format::SegmentRef& segment,
          const std::vector<Gap>& gaps, commit::Holding& holding) {
  const Buffer read = reader.read({segment, 0, segment.length}, background_read);
  const Buffer padded = Buffer::allocate(segment.length + format::cut_padding_bytes);
  std::copy_n(read.data(), read.size(), padded.data());
  const std::vector<Buffer> shards = format::cut(segment, padded);
  for (const Gap& gap : gaps) {
    auto stored = links
                      .start(gap.node, Lane::bulk_write, PutShard{Priority::background}, wait,
                             client::shard_record({segment.id, gap.index}, shards[gap.index]))
                      .get();
    if (!stored.ok()) continue;
    holding.holders.push_back(
        {static_cast<std::uint8_t>(segment.slot_of(gap.index)), gap.node, stored.value().boot});
  }
}

}  // namespace

void serve_inventory(Resources& node, Pool& pool, net::Router& router) {
  serve_on<GetInventory>(pool, router, [&node](const GetInventory& request) {
    const commit::Portion& portion = request.portion;
    if (portion.parts == 0) fail(Errc::invalid, "a version cannot be cut into no portions");
    Inventory inventory{node.boot, node.store.inventory(portion.root.segment.id.pack.txn)};
    std::erase_if(inventory.shards,
                  [&](const format::ShardId& id) { return !portion.covers(id.segment.pack); });
    return inventory;
  });
}

std::vector<commit::Holding> repair(Resources& node, Background& background, const commit::Portion& portion,
                                    const std::stop_token& stop) {
  client::SegmentReader reader(node.session, {background_patience, stop});
  const std::vector<format::SegmentRef> segments = segments_of(portion, reader);
  const Survey survey(node.links(), portion);

  std::mutex mutex;
  std::set<commit::Holding> holdings;
  const auto note = [&](commit::Holding holding) {
    std::ranges::sort(holding.holders);
    const std::lock_guard lock(mutex);
    holdings.insert(std::move(holding));
  };
  std::vector<Background::Job> jobs;
  for (const format::SegmentRef& segment : segments) {
    commit::Holding holding{segment.placement};
    std::vector<Gap> gaps;
    for (std::uint32_t index = 0; index < segment.placement.shards(); ++index) {
      const auto slot = survey.map().holders(segment, index);
      if (slot.empty() || !survey.map().up(slot.front())) continue;
      if (const auto holder = survey.holder(segment, index, slot.front())) {
        holding.holders.push_back(*holder);
      } else {
        gaps.push_back({static_cast<std::uint8_t>(index), slot.front()});
      }
    }
    if (gaps.empty()) {
      note(std::move(holding));
      continue;
    }
    jobs.push_back({std::size_t{3} * segment.length, [&, gaps, holding]() mutable {
                      fill(node.links(), reader, segment, gaps, holding);
                      note(std::move(holding));
                    }});
  }
  background.run_all(jobs, stop);
  return {holdings.begin(), holdings.end()};
}

bool can_be_read(Resources& node, const commit::Record& record) {
  const Survey survey(node.links(), {record.root});
  const auto demand = [&](const format::SegmentRef& segment) {
    std::uint32_t held = 0;
    for (std::uint32_t index = 0; index < segment.placement.shards(); ++index) {
      held += std::ranges::any_of(survey.map().holders(segment, index), [&](NodeId holder) {
        return survey.holder(segment, index, holder).has_value();
      });
    }
    if (held < segment.placement.data_shards() &&
        !node.archive->size_of(object_name(segment.id.pack), {.stop = node.stop()})) {
      fail(Errc::lost, "a segment is in neither tier");
    }
  };
  // The index's pages are judged like the rest, so a read that fails for a while does not count as a loss.
  client::SegmentReader reader(node.session, {background_patience, node.stop()});
  const format::IndexReader index(record.root, [&](const format::FrameRef& page) {
    demand(page.segment);
    return client::decode_page(reader.read(page, background_read));
  });
  const auto visited = attempt([&] { format::visit_segments(index, demand); });
  if (!visited.ok() && visited.code() != Errc::lost) raise(visited.failure());
  return visited.ok();
}

}  // namespace cairn::node
