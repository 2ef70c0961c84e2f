// A version's index: an immutable tree of pages that maps keys to values. Each page is one frame.
#pragma once

#include <functional>
#include <optional>

#include "format/segment.hpp"
#include "format/sorted_run.hpp"

namespace cairn::format {

constexpr std::size_t index_key_bytes = limits::key_bytes + 16;
constexpr std::size_t index_value_bytes = 32 * KiB;

/// A page, and the lowest key below it.
struct PageLink {
  std::string first_key;
  FrameRef page;
  std::uint8_t height = 0;  ///< 0 for a leaf.
};

/// Stores a page's raw bytes, at most limits::frame_bytes, as a frame.
using PageSink = std::function<FrameRef(ByteView page)>;
/// Stores several pages, perhaps in one segment, and returns their places in the same order.
using BatchSink = std::function<std::vector<FrameRef>(const std::vector<std::string>& pages)>;

/// Builds the pages for one range of keys, in bounded memory. Several nodes build a range each.
class IndexBuilder {
 public:
  /// Leaves go to `leaves`, a few at a time, if it is given.
  explicit IndexBuilder(PageSink sink, BatchSink leaves = {});
  ~IndexBuilder();

  /// Throws Invalid unless keys rise strictly and the entry is within the limits above.
  void add(std::string_view key, std::string_view value);
  /// Stores what is left, and returns a few links (at most about a page of them) that cover the range.
  std::vector<PageLink> finish();

 private:
  struct Levels;
  std::unique_ptr<Levels> levels_;
};

/// Joins the links of all ranges, in key order and of any heights, and returns the root. There must be
/// at least one link. A lone link is the root itself.
FrameRef join_index(const std::vector<PageLink>& links, const PageSink& sink);

/// A parsed page, immutable and safe to share between threads.
class Page;
/// Throws Corrupt, or Refused for a newer format.
std::shared_ptr<const Page> parse_page(ByteView raw);
std::size_t memory_of(const Page& page);

/// Fetches and parses a page, probably through a cache.
using PageSource = std::function<std::shared_ptr<const Page>(const FrameRef&)>;

/// Is told of pages that will probably be asked for soon, in that order, and perhaps more than once.
using PageHint = std::function<void(std::span<const FrameRef>)>;

/// One of `count` consecutive ranges of keys that hold about equally many entries.
struct Stretch {
  std::uint32_t number = 0;
  std::uint32_t count = 1;
};

/// Safe to use from many threads if the source is. Passes on whatever the source throws.
class IndexReader {
 public:
  IndexReader(FrameRef root, PageSource source, PageHint hint = {})
      : root_(root), source_(std::move(source)), hint_(std::move(hint)) {}

  /// How one reader's lookups have moved.
  struct Walk {
    std::size_t leaves = 0;    ///< To a neighbour, in a row.
    std::int64_t entries = 0;  ///< Within a leaf, in a row: upwards, or below 0 downwards.
    std::uintptr_t last = 0;   ///< Where the last value was.
  };
  struct Finger {
    std::shared_ptr<const Page> leaf;  ///< Of one reader's last lookup.
    Walk walk;
    bool guesses = true;  ///< Whether a walk hints at further leaves.
  };
  using KeyAt = std::function<std::string(std::size_t)>;

  std::optional<std::string> find(std::string_view key) const;
  /// The same, with no descent for a key within the finger's leaf. The value lasts until the finger moves.
  std::optional<std::string_view> find(std::string_view key, Finger& finger) const;
  /// Hints at the pages below the root, unless there are more than `most_pages`.
  void expect_lookups(std::size_t most_pages) const;
  /// The leaf for number `next` of some sorted keys, and the number of the first key beyond it. Empty if the
  /// root is the only leaf.
  std::optional<std::pair<FrameRef, std::size_t>> leaf_of(const KeyAt& key_at, std::size_t next,
                                                          std::size_t count) const;
  /// Follows no link, which might lead to another's data. Throws Invalid if the page has some.
  std::optional<std::string> find_in_leaf(const FrameRef& leaf, std::string_view key) const;
  void expect(std::span<const FrameRef> pages) const {
    if (hint_) hint_(pages);
  }
  /// Hints at the leaves of sorted keys, from number `next` on. Returns the number of the key before whose
  /// lookup to call it again.
  std::size_t expect_keys(const KeyAt& key_at, std::size_t next, std::size_t count) const;
  /// The entries with `from` <= key < `to`, reading only pages that can hold some. An empty `to` has no
  /// end. The reader must outlive the cursor. One that `resumes` a long scan looks far ahead from its start.
  std::unique_ptr<Cursor> scan(std::string from, std::string to, bool resumes = false) const;
  /// Where a stretch of the keys from `from` to before `to` starts and ends. Each starts where the one before
  /// ends. It reads the pages above those keys' leaves, and two leaves.
  std::pair<std::string, std::string> bounds(const std::string& from, const std::string& to,
                                             Stretch stretch) const;
  /// The first keys of about `count` pages that are spread evenly, or of all leaves if there are fewer.
  std::vector<std::string> sample_keys(std::size_t count) const;
  /// Visits the place of every page, without reading the leaves below the root.
  void visit_pages(const std::function<void(const FrameRef&)>& visit) const;

 private:
  FrameRef root_;
  PageSource source_;
  PageHint hint_;
};

}  // namespace cairn::format
