#include "format/array/box_tree.hpp"

#include <algorithm>
#include <deque>

#include "base/serial.hpp"
#include "base/text.hpp"
#include "format/entry.hpp"

namespace cairn::format {
namespace {

// A search that needs this many of a node's leaves is probably reading much of the array.
constexpr std::size_t many_leaves = 8;
constexpr std::size_t usual_leaf_boxes = 32;

BoxLink get_link(serial::Reader& in, std::size_t dimensions) {
  BoxLink link{{dimensions}};
  serial::get(in, link.height);
  serial::get(in, link.in_table);
  for (std::size_t axis = 0; axis < dimensions; ++axis) {
    std::int64_t& low = link.bounds.low[axis];
    serial::get(in, low);
    if (low <= -coordinate_limit || low >= coordinate_limit)
      fail(Errc::corrupt, "an array's bounds overflow");
    link.bounds.high[axis] = low + static_cast<std::int64_t>(in.varint(coordinate_limit - 1 - low));
  }
  serial::get(in, link.first);
  if (link.height == 0) serial::get(in, link.last);
  if (link.bounds.empty()) fail(Errc::corrupt, "an array's bounds are empty");
  return link;
}

ArrayHead parse_head(std::string_view name, std::string_view value) {
  serial::Reader in(value);
  ArrayHead head{std::string(name)};
  serial::get(in, head.type);
  serial::get(in, head.order);
  std::vector<BoxLink> links = parse_links(in.rest());
  if (!is_known(head.type) || head.order > Order::fortran || links.size() != 1)
    fail(Errc::corrupt, "the index entry of the array {} makes no sense", quote(name));
  head.root = std::move(links.front());
  return head;
}

std::size_t memory_of(const BoxNode& node) {
  std::size_t bytes =
      sizeof node + node.links.capacity() * sizeof(BoxLink) + node.boxes.capacity() * sizeof(StoredBox);
  for (const StoredBox& box : node.boxes) bytes += box.value.size();
  return bytes;
}

const Region& bounds_of(const BoxLink& link) { return link.bounds; }
const Region& bounds_of(const StoredBox& box) { return box.region; }

/// Tells which of many regions meet each of a node's items.
class Sieve {
 public:
  explicit Sieve(std::span<const Region> regions) : regions_(regions) {}

  /// Visits, in order, each item that some candidates meet, with those.
  template <class Item, class Visit>
  void sift(std::span<const Item> items, std::span<const std::size_t> candidates, const Visit& visit) {
    // Neighbouring items are near each other, so with many candidates it pays to rule out several at once.
    constexpr std::size_t few = 4;
    const std::size_t step = candidates.size() > few ? (items.size() + few - 1) / few : 1;
    if (depth_ == lists_.size()) lists_.emplace_back();
    std::vector<std::size_t>& meeting = lists_[depth_++];
    for (std::size_t first = 0; first < items.size(); first += step) {
      const auto some = items.subspan(first, std::min(step, items.size() - first));
      select(some.size() == 1 ? bounds_of(some.front()) : hull_of(some), candidates, meeting);
      if (meeting.empty()) continue;
      some.size() == 1 ? visit(some.front(), meeting) : sift(some, meeting, visit);
    }
    --depth_;
  }

 private:
  template <class Item>
  const Region& hull_of(std::span<const Item> items) {
    hull_ = bounds_of(items.front());
    for (const Item& item : items) hull_.extend(bounds_of(item));
    return hull_;
  }

  void select(const Region& bounds, std::span<const std::size_t> candidates,
              std::vector<std::size_t>& meeting) const {
    meeting.clear();
    for (const std::size_t candidate : candidates) {
      if (bounds.meets(regions_[candidate])) meeting.push_back(candidate);
    }
  }

  std::span<const Region> regions_;
  std::deque<std::vector<std::size_t>> lists_;  ///< One for each call that is under way.
  std::size_t depth_ = 0;
  Region hull_;
};

void descend(const BoxTree& tree, const BoxNode& node, std::span<const std::size_t> meeting, Sieve& sieve,
             const BoxTree::Visit& visit) {
  sieve.sift(std::span(node.boxes), meeting, visit);
  std::size_t children = 0;
  sieve.sift(std::span(node.links), meeting, [&](const BoxLink& child, std::span<const std::size_t> some) {
    descend(tree, *tree.load(child, ++children == many_leaves), some, sieve, visit);
  });
}

}  // namespace

std::string encode_links(std::span<const BoxLink> links) {
  std::string value;
  serial::put(value, links.front().bounds.dimensions);
  for (const BoxLink& link : links) {
    serial::put(value, link.height);
    serial::put(value, link.in_table);
    for (std::size_t axis = 0; axis < link.bounds.dimensions; ++axis) {
      serial::put(value, link.bounds.low[axis]);
      serial::put_varint(value, link.bounds.count(axis));
    }
    serial::put(value, link.first);
    if (link.height == 0) serial::put(value, link.last);
  }
  return value;
}

std::vector<BoxLink> parse_links(std::string_view value) {
  serial::Reader in(value);
  const std::size_t dimensions = in.varint(limits::dimensions);
  if (dimensions == 0 || in.done()) fail(Errc::corrupt, "a node of an array's tree is empty");
  std::vector<BoxLink> links;
  while (!in.done()) links.push_back(get_link(in, dimensions));
  return links;
}

std::string head_key(std::string_view array) { return table_prefix(array) + '\0'; }

std::string encode_head(const ArrayHead& head) {
  return serial::encode(head.type) + serial::encode(head.order) + encode_links({&head.root, 1});
}

std::optional<ArrayHead> find_array(const IndexReader& index, std::string_view array) {
  const auto value = index.find(head_key(array));
  if (!value) return std::nullopt;
  return parse_head(array, *value);
}

void visit_arrays(const IndexReader& index, std::string_view prefix,
                  const std::function<void(const ArrayHead&)>& visit) {
  const std::string from = table_prefix(prefix);
  for (const auto table = index.scan(from, prefix_end(from)); table->next();) {
    const std::string_view key = table->key();
    if (key.find('\0') == key.size() - 1) visit(parse_head(key.substr(1, key.size() - 2), table->value()));
  }
}

BoxNode BoxTree::read(const BoxLink& link, bool more) const {
  const auto damaged = [this] { fail(Errc::corrupt, "the tree of the array {} is damaged", quote(array_)); };
  const std::string prefix = link.in_table ? head_key(array_) : array_prefix(array_);
  BoxNode node;
  if (link.height > 0) {
    const auto value = index_.find(prefix + link.first);
    if (!value) damaged();
    node.links = parse_links(*value);
    for (const BoxLink& child : node.links) {
      if (child.height >= link.height || !link.bounds.holds(child.bounds)) damaged();
    }
    return node;
  }
  node.boxes.reserve(usual_leaf_boxes);
  const std::string last = prefix + link.last;
  const auto entries = index_.scan(prefix + link.first, more ? prefix_end(prefix) : last + '\0');
  do {
    const auto key =
        entries->next() && entries->key() <= last ? parse_array_key(entries->key()) : std::nullopt;
    if (!key || !link.bounds.holds(key->region)) damaged();
    if (key->role == Role::box) node.boxes.push_back({key->region, std::string(entries->value())});
  } while (entries->key() != last);
  return node;
}

std::shared_ptr<const BoxNode> BoxTree::load(const BoxLink& link, bool more) const {
  const std::pair name(link.height, link.first);
  std::unique_lock lock(mutex_);
  if (auto known = cache_.find(name)) return std::move(*known);
  lock.unlock();
  auto node = std::make_shared<const BoxNode>(read(link, more));
  lock.lock();
  cache_.insert(name, node, memory_of(*node));
  return node;
}

void BoxTree::search(const BoxLink& root, std::span<const Region> regions, const Visit& visit) const {
  std::vector<std::size_t> meeting;
  for (std::size_t i = 0; i < regions.size(); ++i) {
    if (!regions[i].empty() && regions[i].meets(root.bounds)) meeting.push_back(i);
  }
  Sieve sieve(regions);
  if (!meeting.empty()) descend(*this, *load(root), meeting, sieve, visit);
}

}  // namespace cairn::format
