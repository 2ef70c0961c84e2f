#include <utility>

#include "format/index.hpp"
#include "format/page.hpp"
#include "format/prefix.hpp"

namespace cairn::format {
namespace {

// A page is stored once it reaches its size, so it can be one entry longer.
constexpr std::size_t leaf_bytes = 48 * KiB;
constexpr std::size_t leaves_per_batch = 16;
constexpr std::size_t interior_bytes = 96 * KiB;
static_assert(interior_bytes + index_key_bytes + index_value_bytes + KiB <= limits::frame_bytes);

/// The levels above the leaves. Each holds the links that do not yet fill a page.
class Interior {
 public:
  explicit Interior(const PageSink& sink) : sink_(sink) {}

  void add(PageLink link, std::size_t depth = 0) {
    if (depth == levels_.size()) levels_.emplace_back();
    Level& level = levels_[depth];
    const std::size_t shared =
        level.links.empty() ? 0 : shared_prefix(level.links.back().first_key, link.first_key);
    level.bytes += 3 + link.first_key.size() - shared + child_bytes;
    level.links.push_back(std::move(link));
    if (level.bytes >= interior_bytes) lift(depth);
  }

  /// Stores every level but the highest, and returns that.
  std::vector<PageLink> finish() {
    for (std::size_t depth = 0; depth + 1 < levels_.size(); ++depth) {
      if (!levels_[depth].links.empty()) lift(depth);
    }
    if (levels_.empty()) return {};
    return std::move(std::exchange(levels_, {}).back().links);
  }

  /// One link that covers all of `links`. A lone link needs no page.
  PageLink cover(const std::vector<PageLink>& links) const {
    if (links.size() == 1) return links.front();
    PageWriter page;
    std::uint8_t highest = 0;
    for (const PageLink& link : links) {
      if (!link.page.valid() || link.height == UINT8_MAX)
        fail(Errc::invalid, "a link to an index page is invalid");
      page.add(link.first_key, encode_child({link.page, link.height}));
      highest = std::max(highest, link.height);
    }
    return page.flush(highest + 1, sink_);
  }

 private:
  struct Level {
    std::vector<PageLink> links;
    std::size_t bytes = 0;
  };

  void lift(std::size_t depth) { add(cover(std::exchange(levels_[depth], {}).links), depth + 1); }

  const PageSink& sink_;
  std::vector<Level> levels_;
};

}  // namespace

struct IndexBuilder::Levels {
  Levels(PageSink single, BatchSink batch) : sink(std::move(single)), batch_sink(std::move(batch)) {}

  void close_leaf() {
    if (!batch_sink) return interior.add(leaf.flush(0, sink));
    unplaced.push_back(
        leaf.flush(0, [this](ByteView page) { return batch.emplace_back(text_of(page)), FrameRef{}; }));
    if (batch.size() == leaves_per_batch) store_batch();
  }

  void store_batch() {
    if (batch.empty()) return;
    const std::vector<FrameRef> places = batch_sink(std::exchange(batch, {}));
    for (std::size_t i = 0; i < unplaced.size(); ++i)
      interior.add({std::move(unplaced[i].first_key), places.at(i)});
    unplaced.clear();
  }

  PageSink sink;
  BatchSink batch_sink;
  PageWriter leaf;
  std::vector<std::string> batch;
  std::vector<PageLink> unplaced;  ///< The links to those.
  Interior interior{sink};
};

IndexBuilder::IndexBuilder(PageSink sink, BatchSink leaves)
    : levels_(std::make_unique<Levels>(std::move(sink), std::move(leaves))) {}
IndexBuilder::~IndexBuilder() = default;

void IndexBuilder::add(std::string_view key, std::string_view value) {
  levels_->leaf.add(key, value);
  if (levels_->leaf.bytes() >= leaf_bytes) levels_->close_leaf();
}

std::vector<PageLink> IndexBuilder::finish() {
  if (levels_->leaf.entries() > 0) levels_->close_leaf();
  levels_->store_batch();
  return levels_->interior.finish();
}

FrameRef join_index(const std::vector<PageLink>& links, const PageSink& sink) {
  if (links.empty()) fail(Errc::invalid, "an index needs at least one page");
  Interior interior(sink);
  for (const PageLink& link : links) interior.add(link);
  return interior.cover(interior.finish()).page;
}

}  // namespace cairn::format
