#include "node/indexer.hpp"

#include "base/text.hpp"
#include "client/segment_writer.hpp"
#include "format/entry.hpp"
#include "format/frame.hpp"

namespace cairn::node {
namespace {

using namespace protocol;
using client::Lane;

constexpr std::uint64_t entries_per_range = 16384;
constexpr std::uint64_t ranges_per_node = 2;
constexpr std::uint64_t samples_per_range = 64;
constexpr Millis patience = 2s;

// One home's entries in a range. The next page is on its way while this one is read.
class HomeCursor : public format::Cursor {
 public:
  HomeCursor(client::Links& links, const commit::KeySource& source, const BuildRange& range)
      : links_(links), home_(source.home), request_{source.writers, range.from, range.to} {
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

// Each page is a segment of its own: its parent must know its place at once, and a cold read fetches no more.
class Indexer::PageWriter {
 public:
  PageWriter(Indexer& indexer, TxnId txn, const std::stop_token& stop)
      : segments_(indexer.node_.links(), indexer.memory_, {txn, format::index_rank, {patience, stop}}) {}

  format::PageSink sink() {
    return [this](ByteView page) {
      const ByteSpan room = segments_.open(page.size() + format::frame_overhead_bytes);
      const std::uint32_t seed = format::frame_seed(segments_.open_id(), 0);
      const std::uint32_t length = encoder_.encode(page, {}, format::Effort::best, seed, room);
      return format::FrameRef{segments_.seal(length), 0, length};
    };
  }

  void finish(BuiltRange& built) {
    std::ranges::move(segments_.finish(), std::back_inserter(built.holdings));
    built.totals += segments_.totals();
  }

 private:
  client::SegmentWriter segments_;
  format::FrameEncoder encoder_;
};

Indexer::Indexer(Resources& node, KeyShelf& shelf, net::Router& router) : node_(node) {
  serve_on<SampleKeys>(key_pages_, router,
                       [&shelf](const SampleKeys& request) { return shelf.sample(request); });
  serve_on<FetchKeys>(key_pages_, router,
                      [&shelf](const FetchKeys& request) { return shelf.fetch(request); });
  serve_on<BuildRange>(ranges_, router, [this](const BuildRange& range) {
    PageWriter pages(*this, range.task.txn, node_.stop());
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
  std::vector<std::unique_ptr<format::Cursor>> homes;
  homes.reserve(range.task.sources.size());
  for (const commit::KeySource& source : range.task.sources) {
    homes.push_back(std::make_unique<HomeCursor>(node_.links(), source, range));
  }
  format::IndexBuilder builder(pages.sink());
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

std::vector<std::string> Indexer::split(const commit::BuildTask& task, std::size_t ranges) {
  std::vector<std::future<Result<std::vector<std::string>>>> replies;
  replies.reserve(task.sources.size());
  for (const commit::KeySource& source : task.sources) {
    const SampleKeys request{source.writers, task.entries / (ranges * samples_per_range)};
    replies.push_back(node_.links().start(source.home, Lane::small, request));
  }
  std::vector<std::string> samples;
  for (auto& reply : replies) std::ranges::move(reply.get().value(), std::back_inserter(samples));
  std::ranges::sort(samples);
  std::vector<std::string> bounds;
  for (std::size_t range = 1; range < ranges && !samples.empty(); ++range) {
    const std::string& bound = samples[range * samples.size() / ranges];
    if (bounds.empty() || bounds.back() != bound) bounds.push_back(bound);
  }
  return bounds;
}

commit::TaskResult Indexer::build(const commit::BuildTask& task, const std::stop_token& stop) {
  client::Links& links = node_.links();
  const std::size_t ranges =
      std::clamp<std::uint64_t>(task.entries / entries_per_range, 1, ranges_per_node * links.size());
  PageWriter pages(*this, task.txn, stop);
  BuiltRange all;
  if (ranges == 1) {
    merge_range({task}, pages, all);
  } else {
    std::vector<std::string> bounds = split(task, ranges);
    bounds.emplace_back();
    std::vector<std::future<Result<BuiltRange>>> replies;
    NodeId builder = node_.self;
    for (std::size_t range = 0; range < bounds.size(); ++range) {
      builder = links.next_usable(builder);
      replies.push_back(links.start(builder, Lane::small,
                                    BuildRange{task, range == 0 ? "" : bounds[range - 1], bounds[range]}));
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
