#include "node/index/indexer.hpp"

#include "client/segments/open_index.hpp"
#include "commit/protocol/holding_set.hpp"
#include "node/index/inheritance.hpp"
#include "node/index/merge.hpp"
#include "node/index/ranges.hpp"

namespace cairn::node {
namespace {

using namespace protocol;
using client::Lane;

constexpr Millis patience = 2s;
}  // namespace

Indexer::Indexer(Resources& node, KeySpool& shelf, HoldingsOf holdings_of, net::Router& router)
    : node_(node), holdings_of_(std::move(holdings_of)) {
  serve_on<MergeKeys>(ranges_, router, [this, &shelf](const MergeKeys& request) {
    MergedKeys merged = shelf.merge(request, node_.stop());
    merged.holdings = holdings_of_(request.writers);
    return merged;
  });
  serve_on<FetchKeys>(key_pages_, router,
                      [&shelf](const FetchKeys& request) { return shelf.fetch(request); });
  const auto build_range = [this](const BuildRange& range) {
    node_.session.await_map(range.map, {patience, node_.stop()});
    PageWriter pages(node_.links(), memory_, range.txn, range.pages_nonce, node_.stop());
    BuiltRange built = merge_range(node_, memory_, range, pages, node_.stop());
    pages.finish(built);
    return built;
  };
  router.on_call<BuildRange>([this, build_range](BuildRange range, net::Call<BuildRange> call) {
    Pool& pool = range.base ? ranges_on_base_ : ranges_;
    pool.run([build_range, range = std::move(range),
              reply = std::move(call.reply)] { reply(attempt([&] { return build_range(range); })); },
             call.client);
  });
  serve_on<CheckBoxes>(ranges_, router, [this](const CheckBoxes& request) {
    client::SegmentReader reader(node_.session, {patience, node_.stop()});
    client::PageCache pages(node_.memory.merging_keys / ranges_per_node);
    const format::IndexReader index = client::open_index(reader, request.root, &pages);
    for (const format::Suspects& suspects : request.suspects) check_suspects(index, suspects, request.txn);
    return Done{};
  });
}

void Indexer::stop() {
  ranges_.stop();
  ranges_on_base_.stop();
  key_pages_.stop();
}

void Indexer::check_boxes(TxnId txn, const format::FrameRef& root, std::vector<format::Suspects> suspects) {
  client::Links& links = node_.links();
  const std::size_t shares = std::min<std::size_t>(suspects.size(), ranges_per_node * links.size());
  std::vector<std::future<Result<Done>>> replies;
  NodeId checker = node_.self;
  for (std::size_t share = 0; share < shares; ++share) {
    CheckBoxes request{txn, root};
    for (std::size_t i = share; i < suspects.size(); i += shares)
      request.suspects.push_back(std::move(suspects[i]));
    checker = links.next_usable(checker);
    replies.push_back(links.start(checker, Lane::small, request));
  }
  for (auto& reply : replies) reply.get().value();
}

commit::TaskResult Indexer::build(const commit::BuildTask& task, const std::stop_token& stop) {
  client::Links& links = node_.links();
  client::SegmentReader reader(node_.session, {base_patience, stop});
  commit::HoldingSet holdings;
  const std::vector<BuildRange> ranges = plan_ranges(node_, task, reader, holdings);
  PageWriter pages(node_.links(), memory_, task.txn, task.nonces, stop);
  BuiltRange all;
  if (ranges.size() == 1) {
    all = merge_range(node_, memory_, ranges.front(), pages, stop);
  } else {
    std::vector<std::future<Result<BuiltRange>>> replies;
    NodeId builder = node_.self;
    for (const BuildRange& range : ranges) {
      builder = links.next_usable(builder);
      replies.push_back(links.start(builder, Lane::small, range));
    }
    for (std::size_t number = 0; number < ranges.size(); ++number) {
      Result<BuiltRange> reply = replies[number].get();
      if (reply.code() == Errc::unavailable) {
        // Its builder may be cut off from a home, but this node has just reached them all.
        check_stop(stop);
        reply = links.start(node_.self, Lane::small, with_spare_nonces(ranges[number])).get();
      }
      BuiltRange built = std::move(reply.value());
      std::ranges::move(built.links, std::back_inserter(all.links));
      std::ranges::move(built.holdings, std::back_inserter(all.holdings));
      std::ranges::move(built.borrowed, std::back_inserter(all.borrowed));
      std::ranges::move(built.arrays, std::back_inserter(all.arrays));
      all.slots.add(built.slots);
      all.totals += built.totals;
      all.entries += built.entries;
    }
  }
  if (all.entries != task.entries) {
    fail(Errc::corrupt, "the writers listed {} index entries, but {} were merged", task.entries, all.entries);
  }
  // The tables that sum up the ranges sort after all other entries.
  format::IndexBuilder tables(pages.sink(), pages.batch_sink());
  add_borrowed_table(all.borrowed, reader, tables);
  auto suspects =
      write_array_table(all.arrays, task.txn, std::bind_front(&format::IndexBuilder::add, &tables));
  if (all.totals.segments > format::small_table_segments) all.slots.write(tables);
  std::ranges::move(tables.finish(), std::back_inserter(all.links));
  const format::FrameRef root = format::join_index(all.links, pages.sink());
  pages.finish(all);
  check_boxes(task.txn, root, std::move(suspects));
  holdings.add(all.holdings);
  return {.holdings = holdings.joined(), .root = root, .totals = all.totals};
}

}  // namespace cairn::node
