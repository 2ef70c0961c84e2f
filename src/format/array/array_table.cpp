#include "format/array/array_table.hpp"

#include <algorithm>

#include "format/entry.hpp"

namespace cairn::format {
namespace {

constexpr std::size_t table_children = 64;
constexpr std::size_t checking_bytes = 4 * MiB;

using Nodes = std::map<std::string, std::string>;

StoredBox first_box(const ArrayPart& part) {
  return {parse_array_key(array_prefix(part.array) + part.first_code).value().region, part.first_value};
}

/// One link above all of them. Adds the nodes that this takes.
BoxLink join(std::vector<BoxLink> links, Nodes& nodes) {
  while (links.size() > 1) {
    std::vector<BoxLink> above;
    for (std::span<const BoxLink> rest = links; !rest.empty();) {
      const auto children = rest.first(std::min(rest.size(), table_children));
      rest = rest.subspan(children.size());
      // A node in a range has a key that starts with a dimension count, so it cannot be taken for this one.
      BoxLink& link = above.emplace_back(children[0].bounds, 0, true, "n" + std::to_string(nodes.size()));
      for (const BoxLink& child : children) {
        link.bounds.extend(child.bounds);
        link.height = std::max<int>(link.height, child.height + 1);
      }
      nodes[link.first] = encode_links(children);
    }
    links = std::move(above);
  }
  return links.front();
}

void write_array(std::span<const ArrayPart> parts, TxnId txn, const EntrySink& sink,
                 std::vector<Suspects>& suspects) {
  const std::string& name = parts.front().array;
  const StoredBox first = first_box(parts.front());
  std::vector<BoxLink> roots;
  for (const ArrayPart& part : parts) {
    check_alike(name, first, first_box(part), txn);
    roots.push_back(parse_links(part.root).front());
  }
  for (auto root = roots.begin(); root != roots.end(); ++root) {
    std::vector<BoxLink> links;
    std::copy_if(root, roots.end(), std::back_inserter(links),
                 [&](const BoxLink& later) { return later.bounds.meets(root->bounds); });
    if (links.size() > 1 || root->height > checked_height) suspects.push_back({name, encode_links(links)});
  }

  const bool fortran = std::ranges::any_of(parts, &ArrayPart::has_fortran_order) &&
                       std::ranges::none_of(parts, &ArrayPart::has_c_order);
  Nodes nodes;
  sink(head_key(name), encode_head({name, parse_block(first.value).layout.type,
                                    fortran ? Order::fortran : Order::c, join(std::move(roots), nodes)}));
  for (const auto& [key, value] : nodes) sink(head_key(name) + key, value);
}

}  // namespace

std::vector<Suspects> write_array_table(std::span<const ArrayPart> parts, TxnId txn, const EntrySink& sink) {
  std::vector<Suspects> suspects;
  for (std::size_t arrays = 1, name_bytes = 0; !parts.empty(); ++arrays) {
    const std::string& name = parts.front().array;
    check_array_count(arrays, name_bytes += name.size());
    const auto end = std::ranges::find_if(parts, [&](const ArrayPart& part) { return part.array != name; });
    write_array({parts.begin(), end}, txn, sink, suspects);
    parts = {end, parts.end()};
  }
  return suspects;
}

void check_suspects(const IndexReader& index, const Suspects& suspects, TxnId txn) {
  const BoxTree tree(index, suspects.array, checking_bytes);
  const OverlapCheck check(suspects.array, txn, [&](const BoxLink& link) { return tree.load(link); });
  const std::vector<BoxLink> links = parse_links(suspects.links);
  check.within(links.front());
  for (const BoxLink& later : std::span(links).subspan(1)) check.between(links.front(), later);
}

}  // namespace cairn::format
