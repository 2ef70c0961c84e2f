#include "format/array/overlap.hpp"

#include "base/result.hpp"
#include "base/text.hpp"
#include "format/entry.hpp"

namespace cairn::format {

std::string describe(const StoredBox& box, TxnId txn) {
  const BlockEntry entry = parse_block(box.value);
  const bool inherited = entry.first && entry.first->segment.id.pack.txn != txn;
  return fmt::format("{} box {}", inherited ? "the base's" : fmt::format("rank {}'s", entry.rank),
                     describe(box.region));
}

void fail_overlap(std::string_view array, const StoredBox& one, const StoredBox& other, TxnId txn) {
  fail(Errc::invalid, "{} and {} overlap in the array {}", describe(one, txn), describe(other, txn),
       quote(array));
}

void OverlapCheck::apart(const StoredBox& one, const StoredBox& other) const {
  if (one.region.meets(other.region)) fail_overlap(array_, one, other, txn_);
}

void OverlapCheck::among(const BoxNode& node) const {
  for (std::size_t i = 0; i < node.boxes.size(); ++i) {
    for (std::size_t j = i + 1; j < node.boxes.size(); ++j) apart(node.boxes[i], node.boxes[j]);
  }
  for (std::size_t i = 0; i < node.links.size(); ++i) {
    for (std::size_t j = i + 1; j < node.links.size(); ++j) between(node.links[i], node.links[j]);
  }
}

void OverlapCheck::between(const BoxLink& one, const BoxLink& other) const {
  if (!one.bounds.meets(other.bounds)) return;
  if (one.height < other.height) return between(other, one);
  const auto node = load_(one);
  for (const BoxLink& child : node->links) between(child, other);
  std::shared_ptr<const BoxNode> leaf;
  for (const StoredBox& box : node->boxes) {
    if (!box.region.meets(other.bounds)) continue;
    if (!leaf) leaf = load_(other);
    for (const StoredBox& rival : leaf->boxes) apart(box, rival);
  }
}

void OverlapCheck::within(const BoxLink& link) const {
  if (link.height <= checked_height) return;
  const auto node = load_(link);
  for (const BoxLink& child : node->links) within(child);
  among(*node);
}

}  // namespace cairn::format
