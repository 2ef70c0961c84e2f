#include "node/indexer.hpp"

#include "base/text.hpp"
#include "client/segment_writer.hpp"
#include "format/entry.hpp"
#include "format/frame.hpp"
#include "format/overlay.hpp"
#include "node/inheritance.hpp"

namespace cairn::node {
namespace {

using namespace protocol;
using client::Lane;

constexpr std::uint64_t entries_per_range = 8192;
constexpr std::uint64_t ranges_per_node = 4;
constexpr std::uint64_t samples_per_range = 64;
constexpr std::size_t least_page_bytes = 16 * KiB;
constexpr Millis patience = 2s;
// A base may have to come from a slow archive.
constexpr Millis base_patience = 20s;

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
  /// For pages that are no part of the version, and only take room.
  void finish_scratch(BuiltRange& built) {
    segments_.finish();
    built.totals.footprint += segments_.totals().footprint;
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
    merge_range(range, pages, built, node_.stop());
    pages.finish(built);
    return built;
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
  key_pages_.stop();
}

std::unique_ptr<format::Cursor> Indexer::written_in(const BuildRange& range) {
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
  return format::merge(std::move(homes));
}

void Indexer::merge_range(const BuildRange& range, PageWriter& pages, BuiltRange& built,
                          const std::stop_token& stop) {
  client::SegmentReader reader(node_.session, {base_patience, stop});
  const format::IndexReader base =
      client::open_index(reader, range.base.value_or(format::FrameRef{}), nullptr);
  const std::string_view base_end =
      range.to.empty() ? format::inherited_end : std::min<std::string_view>(range.to, format::inherited_end);
  format::Overlay entries(written_in(range),
                          range.base ? base.scan(range.from, std::string(base_end)) : nullptr,
                          range.erased_prefixes);
  PageWriter scratch(*this, range.txn, stop);
  Inheritance inheritance(built, scratch.sink(), scratch.batch_sink());
  format::IndexBuilder builder(pages.sink(), pages.batch_sink());
  format::TreeBuilder trees(range.txn, std::bind_front(&format::IndexBuilder::add, &builder));
  std::string key;
  std::string value;
  while (entries.next()) {
    if (entries.key() != key) {
      key = entries.key();
      value = entries.value();
      trees.add(key, value);
      if (entries.inherited()) inheritance.add(key, value);
    } else if (const auto block = format::block_named_by(key)) {
      // A repeated extent belongs to a repeated block, which some range reports here.
      const auto [first, second] =
          std::minmax({format::parse_block(value).rank, format::parse_block(entries.value()).rank});
      fail(Errc::invalid, "ranks {} and {} both wrote the key {}", first, second, quote(*block));
    } else if (const auto box = format::parse_array_key(key); box && box->role == format::Role::box) {
      format::fail_overlap(box->array, {box->region, value}, {box->region, std::string(entries.value())},
                           range.txn);
    }
  }
  built.entries = entries.written_entries();
  built.arrays = trees.finish();
  built.links = builder.finish();
  inheritance.finish();
  scratch.finish_scratch(built);
}

std::vector<BuildRange> Indexer::plan_ranges(const commit::BuildTask& task, client::SegmentReader& reader) {
  const std::uint64_t entries = task.entries + task.base_entries;
  const std::size_t wanted = ranges_for(entries, node_.links().size());
  const std::uint64_t stride = wanted == 1 ? 0 : entries / (wanted * samples_per_range);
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
  if (task.base) {
    whole.base = task.base;
    const std::string kind = format::prefix_erasure_key({});
    for (const auto erasures = written_in({task.txn, whole.lists, kind, format::prefix_end(kind)});
         erasures->next();) {
      const std::string_view prefix = erasures->key().substr(kind.size());
      if (whole.erased_prefixes.empty() || whole.erased_prefixes.back() != prefix)
        whole.erased_prefixes.emplace_back(prefix);
    }
  }
  if (task.base && stride > 0) {
    // A small base has fewer pages than its share of the samples, so each stands for several.
    const std::size_t share = task.base_entries / stride;
    const std::vector<std::string> keys = client::open_index(reader, *task.base, nullptr).sample_keys(share);
    for (std::size_t i = 0; i < share && !keys.empty(); ++i) samples.push_back(keys[i * keys.size() / share]);
  }
  std::ranges::sort(samples);
  std::vector<BuildRange> ranges{whole};
  for (std::size_t range = 1; range < wanted && !samples.empty(); ++range) {
    const std::string bound = format::range_bound(samples[range * samples.size() / wanted]);
    if (bound == ranges.back().from) continue;
    ranges.back().to = bound;
    ranges.emplace_back(whole).from = bound;
  }
  return ranges;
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
  const std::vector<BuildRange> ranges = plan_ranges(task, reader);
  PageWriter pages(*this, task.txn, stop);
  BuiltRange all;
  if (ranges.size() == 1) {
    merge_range(ranges.front(), pages, all, stop);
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
      std::ranges::move(built.borrowed, std::back_inserter(all.borrowed));
      std::ranges::move(built.arrays, std::back_inserter(all.arrays));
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
  std::ranges::move(tables.finish(), std::back_inserter(all.links));
  const format::FrameRef root = format::join_index(all.links, pages.sink());
  pages.finish(all);
  check_boxes(task.txn, root, std::move(suspects));
  return {.holdings = std::move(all.holdings), .root = root, .totals = all.totals};
}

}  // namespace cairn::node
