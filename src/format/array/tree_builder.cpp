#include "format/array/tree_builder.hpp"

#include <algorithm>

#include "base/serial.hpp"
#include "base/text.hpp"
#include "format/array/cell_type.hpp"
#include "format/entry.hpp"
#include "format/prefix.hpp"

namespace cairn::format {
namespace {

constexpr std::size_t most_children(std::size_t height) { return height <= checked_height ? 32 : 64; }
// Whoever reads a leaf passes over its boxes' extents.
constexpr std::size_t most_extents_in_leaf = 128;

std::size_t shared_bits(std::string_view one, std::string_view other) {
  const std::size_t bytes = shared_prefix(one, other);
  if (bytes == std::min(one.size(), other.size())) return 8 * bytes;
  return 8 * bytes + std::countl_zero(static_cast<std::uint8_t>(one[bytes] ^ other[bytes]));
}

/// Much faster than parsing the whole entry, which starts with it.
Layout layout_in(std::string_view block_entry) {
  serial::Reader in(block_entry);
  Layout layout;
  serial::get(in, layout);
  return layout;
}

bool is_row(const Layout& layout) {
  return std::ranges::count_if(layout.shape, [](std::uint64_t count) { return count > 1; }) <= 1;
}

template <class Item>
std::vector<Item> take_first(std::vector<Item>& items, std::size_t count) {
  const auto end = items.begin() + std::min(count, items.size());
  std::vector<Item> taken(std::make_move_iterator(items.begin()), std::make_move_iterator(end));
  items.erase(items.begin(), end);
  return taken;
}

}  // namespace

void check_alike(std::string_view array, const StoredBox& one, const StoredBox& other, TxnId txn) {
  const Type type = parse_block(one.value).layout.type;
  const Type other_type = parse_block(other.value).layout.type;
  if (one.region.dimensions != other.region.dimensions) {
    fail(Errc::invalid, "{} and {} of the array {} differ in dimensions", describe(one, txn),
         describe(other, txn), quote(array));
  }
  if (!alike(type, other_type)) {
    fail(Errc::invalid, "{} and {} of the array {} differ in type: {} and {}", describe(one, txn),
         describe(other, txn), quote(array), name_of(type), name_of(other_type));
  }
}

void check_array_count(std::size_t arrays, std::size_t name_bytes) {
  if (arrays <= limits::arrays && name_bytes <= limits::all_array_names_bytes) return;
  fail(Errc::invalid,
       "a version may have {} arrays, with {} bytes in all their names; put the ranks' boxes into shared "
       "arrays",
       limits::arrays, limits::all_array_names_bytes);
}

void TreeBuilder::add(std::string_view key, std::string_view value) {
  const auto parsed = parse_array_key(key);
  if (!levels_.empty() && (!parsed || parsed->array != parts_.back().array)) end_array();
  if (parsed && parsed->role == Role::node) return;
  if (parsed && parsed->role == Role::extent) ++extents_in_leaf_;
  if (parsed && parsed->role == Role::box) add_box(*parsed, value);
  sink_(key, value);
}

void TreeBuilder::add_box(const ArrayKey& key, std::string_view value) {
  StoredBox box{key.region, std::string(value)};
  const Layout layout = layout_in(value);
  if (levels_.empty()) {
    check_array_count(parts_.size() + 1, name_bytes_ += key.array.size());
    parts_.push_back(
        {.array = std::string(key.array), .first_value = box.value, .first_code = box_code(key.region)});
    levels_.emplace_back();
    first_ = box;
    type_ = layout.type;
  }
  if (layout.type != type_ || box.region.dimensions != first_.region.dimensions)
    check_alike(key.array, first_, box, txn_);
  if (!is_row(layout))
    (layout.shape.size() > box.region.dimensions ? parts_.back().has_fortran_order
                                                 : parts_.back().has_c_order) = true;

  if (extents_in_leaf_ > most_extents_in_leaf && !levels_[0].seams.empty()) close(0, levels_[0].seams.size());
  levels_[0].items.boxes.push_back(std::move(box));
  levels_[0].seams.push_back(shared_bits(last_box_key_, key.box_key));
  // A node's key follows that of the box before this one, whose extents have all passed.
  settle();
  last_box_key_ = key.box_key;
  nodes_after_box_ = 0;
}

void TreeBuilder::settle() {
  for (std::size_t height = 0; height < levels_.size(); ++height) {
    const std::vector<std::size_t>& seams = levels_[height].seams;
    const std::size_t most = most_children(height);
    if (seams.size() > most)
      close(height, std::min_element(seams.begin() + most / 3, seams.begin() + most + 1) - seams.begin());
  }
}

void TreeBuilder::close(std::size_t height, std::size_t items) {
  if (height + 1 == levels_.size()) levels_.emplace_back();
  Level& level = levels_[height];
  const std::size_t seam = take_first(level.seams, items).front();
  const auto node = std::make_shared<const BoxNode>(take_first(level.items.links, items),
                                                    take_first(level.items.boxes, items));
  const std::string& array = parts_.back().array;
  BoxLink link{.height = static_cast<std::uint8_t>(height)};
  if (height == 0) {
    link.bounds = node->boxes.front().region;
    for (const StoredBox& box : node->boxes) link.bounds.extend(box.region);
    link.first = box_code(node->boxes.front().region);
    link.last = box_code(node->boxes.back().region);
    extents_in_leaf_ = 0;
  } else {
    link.bounds = node->links.front().bounds;
    for (const BoxLink& child : node->links) link.bounds.extend(child.bounds);
    const std::string key = node_key(last_box_key_, nodes_after_box_++);
    link.first = key.substr(array_prefix(array).size());
    sink_(key, encode_links(node->links));
  }

  if (height <= checked_height) {
    OverlapCheck(array, txn_, [this](const BoxLink& below) {
      return held_.at({below.height, below.first});
    }).among(*node);
  }
  if (height < checked_height) held_[{link.height, link.first}] = node;
  if (height == checked_height) {
    for (const BoxLink& child : node->links) {
      for (const BoxLink& leaf : held_.at({child.height, child.first})->links) held_.erase({0, leaf.first});
      held_.erase({child.height, child.first});
    }
  }
  levels_[height + 1].items.links.push_back(std::move(link));
  levels_[height + 1].seams.push_back(seam);
}

void TreeBuilder::end_array() {
  for (std::size_t height = 0; height == 0 || height + 1 < levels_.size() || levels_[height].seams.size() > 1;
       ++height) {
    close(height, levels_[height].seams.size());
  }
  parts_.back().root = encode_links(levels_.back().items.links);
  levels_.clear();
  held_.clear();
}

std::vector<ArrayPart> TreeBuilder::finish() {
  if (!levels_.empty()) end_array();
  return std::move(parts_);
}

}  // namespace cairn::format
