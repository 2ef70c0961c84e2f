// Every step down checks the page against its link: the height, the first key, and that it ends before
// the next link's key. So no damaged tree can loop, show a page twice, or give keys out of order.
#include <algorithm>
#include <ranges>

#include "format/index.hpp"
#include "format/page.hpp"

namespace cairn::format {
namespace {

/// A page being walked, and the key before which it must end.
struct Visit {
  std::shared_ptr<const Page> page;
  std::optional<std::string> end;
  Page::Position at;
};

Visit open_root(const PageSource& source, const FrameRef& root, std::string_view key) {
  if (!root.valid()) fail(Errc::corrupt, "an index's root names no valid frame");
  Visit visit{source(root)};
  visit.at = visit.page->floor(key);
  return visit;
}

/// Goes down the link that `parent` is at, to the floor of `key`.
Visit open_child(const PageSource& source, const Visit& parent, std::string_view key) {
  const Child child = decode_child(parent.at.value());
  Page::Position after = parent.at;
  Visit visit{source(child.page), after.next() ? std::string(after.key()) : parent.end};
  if (visit.page->height() != child.height || visit.page->first_key() != parent.at.key() ||
      (visit.end && visit.page->last_key() >= *visit.end)) {
    fail(Errc::corrupt, "an index page is not the one that its link describes");
  }
  visit.at = visit.page->floor(key);
  return visit;
}

constexpr std::size_t few_pages_ahead = 8;
constexpr std::size_t many_pages_ahead = 512;
/// A walk is taken to be a long one after so many pages. It then renews its hints once in as many.
constexpr std::size_t long_walk_pages = 4;
constexpr std::int64_t long_walk_entries = 64;

/// How many pages to hint at now, after `walked` of them.
std::size_t pages_ahead(std::size_t walked) {
  if (walked < long_walk_pages) return few_pages_ahead;
  return walked % long_walk_pages == 0 ? std::min(many_pages_ahead, 32 * walked) : 0;
}

/// Hints at the links after the one that `parent` is at, up to the key `to` unless that is empty.
void look_ahead(const PageHint& hint, const Visit& parent, std::string_view to, std::size_t count) {
  if (!hint) return;
  std::vector<FrameRef> pages;
  for (Page::Position at = parent.at; pages.size() < count && at.next() && (to.empty() || at.key() < to);)
    pages.push_back(decode_child(at.value()).page);
  if (!pages.empty()) hint(pages);
}

/// The same for those before it.
void look_behind(const PageHint& hint, const Visit& parent, std::size_t count) {
  if (!hint || count == 0) return;
  std::vector<FrameRef> pages;
  for (Page::Position at = parent.page->floor({}); at.key() < parent.at.key(); at.next())
    pages.push_back(decode_child(at.value()).page);
  std::ranges::reverse(pages);
  if (!pages.empty()) hint(std::span(pages).first(std::min(count, pages.size())));
}

/// Whether the page has a link with the key `lower`, and right after it one with `upper`.
bool are_neighbours(const Page& page, std::string_view lower, std::string_view upper) {
  Page::Position at = page.floor(lower);
  return at.key() == lower && at.next() && at.key() == upper;
}

class ScanCursor final : public Cursor {
 public:
  ScanCursor(const PageSource& source, const PageHint& hint, const FrameRef& root, std::string from,
             std::string to, bool resumes)
      : source_(source),
        hint_(hint),
        root_(root),
        from_(std::move(from)),
        to_(std::move(to)),
        leaves_(resumes ? many_pages_ahead : 0) {}

  /// If the source throws, the next call tries the same page again.
  bool next() override {
    if (!started_) {
      if (!beyond(from_)) path_.push_back(open_root(source_, root_, from_));
      started_ = true;
    } else if (at_entry_) {
      step();
    }
    at_entry_ = false;
    while (!path_.empty() && !beyond(key())) {
      if (path_.back().page->height() > 0) {
        const bool to_leaf = decode_child(value()).height == 0;
        look_ahead(hint_, path_.back(), to_, to_leaf ? pages_ahead(leaves_++) : few_pages_ahead);
        path_.push_back(open_child(source_, path_.back(), from_));
      } else if (key() < from_) {
        step();
      } else {
        from_.clear();
        at_entry_ = true;
        break;
      }
    }
    return at_entry_;
  }
  std::string_view key() const override { return path_.back().at.key(); }
  std::string_view value() const override { return path_.back().at.value(); }

 private:
  bool beyond(std::string_view key) const { return !to_.empty() && key >= to_; }

  void step() {
    while (!path_.empty() && !path_.back().at.next()) path_.pop_back();
  }

  const PageSource& source_;
  const PageHint& hint_;
  FrameRef root_;
  std::string from_;
  std::string to_;
  std::size_t leaves_;
  bool started_ = false;
  bool at_entry_ = false;
  std::vector<Visit> path_;
};

void visit_below(const PageSource& source, Visit parent, const std::function<void(const FrameRef&)>& visit) {
  if (parent.page->height() == 0) return;
  do {
    const Child child = decode_child(parent.at.value());
    visit(child.page);
    if (child.height > 0) visit_below(source, open_child(source, parent, {}), visit);
  } while (parent.at.next());
}

/// Lists the leaves that can hold keys from `from` to before `to`, starting at the link that `parent` is at.
void list_leaves(const PageSource& source, Visit parent, std::string_view from, std::string_view to,
                 std::vector<FrameRef>& leaves) {
  for (bool more = true; more && parent.at.key() < to; more = parent.at.next()) {
    if (const Child child = decode_child(parent.at.value()); child.height == 0) {
      leaves.push_back(child.page);
    } else {
      list_leaves(source, open_child(source, parent, from), from, to, leaves);
    }
  }
}

/// The key that lies `within` of `whole` through those of the leaf's keys that are in the range.
std::string key_within(const Page& leaf, const std::string& from, const std::string& to, std::uint64_t within,
                       std::uint64_t whole) {
  std::vector<std::string> keys;
  Page::Position at = leaf.floor(from);
  for (bool more = true; more && at.key() < to; more = at.next()) {
    if (at.key() >= from) keys.emplace_back(at.key());
  }
  return keys.empty() ? from : keys[keys.size() * within / whole];
}

}  // namespace

std::pair<std::string, std::string> IndexReader::bounds(const std::string& from, const std::string& to,
                                                        Stretch stretch) const {
  if (stretch.number >= stretch.count)
    fail(Errc::invalid, "an index has no stretch {} of {}", stretch.number, stretch.count);
  if (stretch.count == 1) return {from, to};
  std::vector<FrameRef> leaves;
  if (Visit root = open_root(source_, root_, from); root.page->height() == 0) {
    leaves.push_back(root_);
  } else {
    list_leaves(source_, std::move(root), from, to, leaves);
  }
  // A link does not count its leaf's entries, but its stored length is nearly in proportion.
  std::uint64_t bytes = 0;
  for (const FrameRef& leaf : leaves) bytes += leaf.length;
  const auto start_of = [&](std::uint32_t number) {
    if (number == 0) return from;
    std::uint64_t before = bytes * number / stretch.count;
    for (const FrameRef& leaf : leaves) {
      if (before < leaf.length) return key_within(*source_(leaf), from, to, before, leaf.length);
      before -= leaf.length;
    }
    return to;
  };
  return {start_of(stretch.number), start_of(stretch.number + 1)};
}

std::optional<std::string> IndexReader::find(std::string_view key) const {
  Finger finger;
  return std::optional<std::string>(find(key, finger));
}

std::optional<std::string_view> IndexReader::find(std::string_view key, Finger& finger) const {
  const auto& leaf = finger.leaf;
  Walk& walk = finger.walk;
  const bool near = leaf && leaf->first_key() <= key && key <= leaf->last_key();
  const bool guesses = leaf && finger.guesses;
  const bool sets_out =
      near && guesses && std::abs(walk.entries) >= long_walk_entries && walk.leaves < long_walk_pages;
  Visit visit = near && !sets_out ? Visit{leaf, {}, leaf->floor(key)} : open_root(source_, root_, key);
  const std::size_t walked = sets_out ? long_walk_pages : walk.leaves + 1;
  if (!near || sets_out) walk.leaves = sets_out ? walked : 0;
  while (visit.page->height() > 0) {
    if (key < visit.at.key()) return std::nullopt;
    // Lookups that step from one leaf to the next are probably walking through many.
    if (sets_out && decode_child(visit.at.value()).height == 0) {
      walk.entries > 0 ? look_ahead(hint_, visit, {}, pages_ahead(walked))
                       : look_behind(hint_, visit, pages_ahead(walked));
    } else if (guesses && are_neighbours(*visit.page, leaf->first_key(), visit.at.key())) {
      look_ahead(hint_, visit, {}, pages_ahead(walk.leaves = walked));
    } else if (guesses && are_neighbours(*visit.page, visit.at.key(), leaf->first_key())) {
      look_behind(hint_, visit, pages_ahead(walk.leaves = walked));
    }
    visit = open_child(source_, visit, key);
  }
  finger.leaf = std::move(visit.page);
  const auto place = reinterpret_cast<std::uintptr_t>(visit.at.value().data());
  if (place > walk.last) walk.entries = near && walk.entries > 0 ? walk.entries + 1 : 1;
  if (place < walk.last) walk.entries = near && walk.entries < 0 ? walk.entries - 1 : -1;
  walk.last = place;
  if (visit.at.key() != key) return std::nullopt;
  return visit.at.value();
}

void IndexReader::expect_lookups(std::size_t most_pages) const {
  const auto root = source_(root_);
  if (!hint_ || root->height() == 0) return;
  std::vector<FrameRef> pages;
  Page::Position at = root->floor(root->first_key());
  do {
    if (pages.size() == most_pages) return;
    pages.push_back(decode_child(at.value()).page);
  } while (at.next());
  hint_(pages);
}

std::optional<std::pair<FrameRef, std::size_t>> IndexReader::leaf_of(const KeyAt& key_at, std::size_t next,
                                                                     std::size_t count) const {
  const std::string key = key_at(next);
  Visit parent = open_root(source_, root_, key);
  if (parent.page->height() == 0) return std::nullopt;
  while (decode_child(parent.at.value()).height > 0) parent = open_child(source_, parent, key);
  const FrameRef leaf = decode_child(parent.at.value()).page;
  const auto end = parent.at.next() ? std::string(parent.at.key()) : parent.end;
  if (!end) return std::pair(leaf, count);
  const auto rest = std::views::iota(next + 1, count);
  return std::pair(leaf, next + 1 + (std::ranges::lower_bound(rest, *end, {}, key_at) - rest.begin()));
}

std::optional<std::string> IndexReader::find_in_leaf(const FrameRef& leaf, std::string_view key) const {
  const Visit visit = open_root(source_, leaf, key);
  if (visit.page->height() > 0) fail(Errc::invalid, "that page of an index is no leaf");
  return visit.at.key() == key ? std::optional<std::string>(visit.at.value()) : std::nullopt;
}

std::size_t IndexReader::expect_keys(const KeyAt& key_at, std::size_t next, std::size_t count) const {
  constexpr std::size_t renewed_after_pages = 32;
  std::vector<FrameRef> pages;
  std::size_t again = count;
  while (hint_ && next < count && pages.size() < many_pages_ahead) {
    if (pages.size() == renewed_after_pages) again = next;
    const auto leaf = leaf_of(key_at, next, count);
    if (!leaf) break;
    pages.push_back(leaf->first);
    next = leaf->second;
  }
  if (pages.size() > 1) hint_(pages);
  return again;
}

std::unique_ptr<Cursor> IndexReader::scan(std::string from, std::string to, bool resumes) const {
  return std::make_unique<ScanCursor>(source_, hint_, root_, std::move(from), std::move(to), resumes);
}

std::vector<std::string> IndexReader::sample_keys(std::size_t count) const {
  std::vector<std::string> keys;
  for (std::vector<Visit> level{open_root(source_, root_, {})}; !level.empty();) {
    std::vector<Visit> links;
    for (Visit& page : level) {
      for (bool more = page.page->height() > 0; more; more = page.at.next()) links.push_back(page);
    }
    level.clear();
    const bool enough = keys.size() + links.size() >= count;
    for (const Visit& link : links) {
      if (enough || decode_child(link.at.value()).height == 0) {
        keys.emplace_back(link.at.key());
      } else {
        level.push_back(open_child(source_, link, {}));
      }
    }
  }
  std::ranges::sort(keys);
  if (keys.size() <= count) return keys;
  std::vector<std::string> spread(count);
  for (std::size_t i = 0; i < count; ++i) spread[i] = std::move(keys[i * keys.size() / count]);
  return spread;
}

void IndexReader::visit_pages(const std::function<void(const FrameRef&)>& visit) const {
  Visit root = open_root(source_, root_, {});
  visit(root_);
  visit_below(source_, std::move(root), visit);
}

}  // namespace cairn::format
