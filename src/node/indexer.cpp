#include "node/indexer.hpp"

#include "base/text.hpp"
#include "client/segment_writer.hpp"
#include "format/entry.hpp"
#include "format/frame.hpp"

namespace cairn::node {
namespace {

using namespace protocol;
using client::Lane;

constexpr std::uint64_t entries_per_range = 8192;
constexpr std::uint64_t ranges_per_node = 4;
constexpr std::uint64_t samples_per_range = 64;
constexpr std::size_t least_page_bytes = 16 * KiB;
constexpr Millis patience = 2s;

// One home's entries in a range. The next page is on its way while this one is read.
class HomeCursor : public format::Cursor {
 public:
  HomeCursor(client::Links& links, NodeId home, FetchKeys request)
      : links_(links), home_(home), request_(std::move(request)) {
    fetch();
  }

  bool next() override {
    while (!run_ || !run_->next()) {
      if (!coming_.valid()) return false;
      KeyPage page = std::move(coming_.get().value());
      if (page.next) {
        request_.from = std::move(*page.next);
        fetch();
      }
      run_ = format::read_run(std::move(page.run));
    }
    return true;
  }
  std::string_view key() const override { return run_->key(); }
  std::string_view value() const override { return run_->value(); }

 private:
  void fetch() { coming_ = links_.start(home_, Lane::small, request_); }

  client::Links& links_;
  NodeId home_;
  FetchKeys request_;
  std::future<Result<KeyPage>> coming_;
  std::unique_ptr<format::Cursor> run_;
};

}  // namespace

std::size_t ranges_for(std::uint64_t entries, std::uint32_t nodes) {
  return std::clamp<std::uint64_t>(entries / entries_per_range, 1, ranges_per_node * nodes);
}

// A link names its page's segment with its length, so each batch of pages is sealed as a segment at once.
class Indexer::PageWriter {
 public:
  PageWriter(Indexer& indexer, TxnId txn, const std::stop_token& stop)
      : segments_(indexer.node_.links(), indexer.memory_, {txn, format::index_rank, {patience, stop}}) {}

  format::PageSink sink() {
    return [this](ByteView page) { return store({std::string(text_of(page))}).front(); };
  }
  format::BatchSink batch_sink() { return std::bind_front(&PageWriter::store, this); }

  void finish(BuiltRange& built) {
    std::ranges::move(segments_.finish(), std::back_inserter(built.holdings));
    built.totals += segments_.totals();
  }

 private:
  std::vector<format::FrameRef> store(const std::vector<std::string>& pages) {
    std::size_t capacity = 0;
    for (const std::string& page : pages) capacity += page.size() + format::frame_overhead_bytes;
    const ByteSpan room = segments_.open(capacity);
    std::vector<format::FrameRef> places;
    std::uint32_t filled = 0;
    for (const std::string& page : pages) {
      const std::uint32_t seed = format::frame_seed(segments_.open_id(), filled);
      const std::uint32_t length =
          encoder_.encode(bytes_of(page), {}, format::Effort::best, seed, room.subspan(filled));
      places.push_back({{}, std::exchange(filled, filled + length), length});
    }
    const format::SegmentRef segment = segments_.seal(filled);
    for (format::FrameRef& place : places) place.segment = segment;
    return places;
  }

  client::SegmentWriter segments_;
  format::FrameEncoder encoder_;
};

Indexer::Indexer(Resources& node, KeyShelf& shelf, net::Router& router) : node_(node) {
  serve_on<MergeKeys>(ranges_, router, [this, &shelf](const MergeKeys& request) {
    return shelf.merge(request, node_.stop());
  });
  serve_on<FetchKeys>(key_pages_, router,
                      [&shelf](const FetchKeys& request) { return shelf.fetch(request); });
  serve_on<BuildRange>(ranges_, router, [this](const BuildRange& range) {
    PageWriter pages(*this, range.txn, node_.stop());
    BuiltRange built;
    merge_range(range, pages, built);
    pages.finish(built);
    return built;
  });
}

void Indexer::stop() {
  ranges_.stop();
  key_pages_.stop();
}

void Indexer::merge_range(const BuildRange& range, PageWriter& pages, BuiltRange& built) {
  // Each of a node's ranges has two pages of every home.
  const std::size_t page_bytes = std::max(
      node_.memory.merging_keys / (ranges_per_node * 2 * std::max<std::size_t>(range.lists.size(), 1)),
      least_page_bytes);
  std::vector<std::unique_ptr<format::Cursor>> homes;
  homes.reserve(range.lists.size());
  for (const auto& [home, list] : range.lists) {
    homes.push_back(
        std::make_unique<HomeCursor>(node_.links(), home, FetchKeys{list, range.from, range.to, page_bytes}));
  }
  format::IndexBuilder builder(pages.sink(), pages.batch_sink());
  std::string key;
  std::string value;
  for (const auto entries = format::merge(std::move(homes)); entries->next(); ++built.entries) {
    if (entries->key() != key) {
      key = entries->key();
      value = entries->value();
      builder.add(key, value);
    } else if (const auto block = format::block_named_by(key)) {
      // A repeated extent belongs to a repeated block, which some range reports here.
      const auto [first, second] =
          std::minmax({format::parse_block(value).rank, format::parse_block(entries->value()).rank});
      fail(Errc::invalid, "ranks {} and {} both wrote the key {}", first, second, quote(*block));
    }
  }
  built.links = builder.finish();
}

std::vector<BuildRange> Indexer::plan_ranges(const commit::BuildTask& task, std::size_t wanted) {
  const std::uint64_t stride = wanted == 1 ? 0 : task.entries / (wanted * samples_per_range);
  std::vector<std::future<Result<MergedKeys>>> replies;
  replies.reserve(task.sources.size());
  for (const commit::KeySource& source : task.sources) {
    replies.push_back(node_.links().start(source.home, Lane::small, MergeKeys{source.writers, stride}));
  }
  BuildRange whole{task.txn};
  std::vector<std::string> samples;
  for (std::size_t source = 0; source < replies.size(); ++source) {
    MergedKeys merged = std::move(replies[source].get().value());
    whole.lists.emplace_back(task.sources[source].home, merged.list);
    std::ranges::move(merged.samples, std::back_inserter(samples));
  }
  std::ranges::sort(samples);
  std::vector<BuildRange> ranges{whole};
  for (std::size_t range = 1; range < wanted && !samples.empty(); ++range) {
    const std::string& bound = samples[range * samples.size() / wanted];
    if (bound == ranges.back().from) continue;
    ranges.back().to = bound;
    ranges.emplace_back(whole).from = bound;
  }
  return ranges;
}

commit::TaskResult Indexer::build(const commit::BuildTask& task, const std::stop_token& stop) {
  client::Links& links = node_.links();
  const std::vector<BuildRange> ranges = plan_ranges(task, ranges_for(task.entries, links.size()));
  PageWriter pages(*this, task.txn, stop);
  BuiltRange all;
  if (ranges.size() == 1) {
    merge_range(ranges.front(), pages, all);
  } else {
    std::vector<std::future<Result<BuiltRange>>> replies;
    NodeId builder = node_.self;
    for (const BuildRange& range : ranges) {
      builder = links.next_usable(builder);
      replies.push_back(links.start(builder, Lane::small, range));
    }
    for (auto& reply : replies) {
      BuiltRange built = std::move(reply.get().value());
      std::ranges::move(built.links, std::back_inserter(all.links));
      std::ranges::move(built.holdings, std::back_inserter(all.holdings));
      all.totals += built.totals;
      all.entries += built.entries;
    }
  }
  if (all.entries != task.entries) {
    fail(Errc::corrupt, "the writers listed {} index entries, but {} were merged", task.entries, all.entries);
  }
  const format::FrameRef root = format::join_index(all.links, pages.sink());
  pages.finish(all);
  return {.holdings = std::move(all.holdings), .root = root, .totals = all.totals};
}

}  // namespace cairn::node
