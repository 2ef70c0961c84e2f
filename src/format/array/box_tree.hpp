// An array's boxes form a tree of bounding regions, whose nodes are entries of the version's index. A leaf
// is not stored: it is a stretch of the boxes' own entries.
#pragma once

#include <mutex>

#include "base/lru.hpp"
#include "format/array/box_key.hpp"
#include "format/index.hpp"

namespace cairn::format {

struct BoxLink {
  Region bounds;
  std::uint8_t height = 0;  ///< 0 for a leaf.
  bool in_table = false;    ///< The node joins several ranges of the index, so it is in the table of arrays.
  std::string first;        ///< What follows the array's name and zero byte in the node's or first box's key.
  std::string last;         ///< The same for a leaf's last box.
};

struct StoredBox {
  Region region;
  std::string value;  ///< Its BlockEntry.
};

/// A leaf has only boxes, and any other node only links.
struct BoxNode {
  std::vector<BoxLink> links;
  std::vector<StoredBox> boxes;
};

/// An array's entry in the table of arrays.
struct ArrayHead {
  std::string name;
  Type type = Type::bytes;
  Order order = Order::c;
  BoxLink root;
};

/// The links have equal dimensions, and there is at least one.
std::string encode_links(std::span<const BoxLink> links);
/// Throws Corrupt.
std::vector<BoxLink> parse_links(std::string_view value);

/// An array's head is under this key. The nodes that it has in the table follow.
std::string head_key(std::string_view array);
std::string encode_head(const ArrayHead& head);

std::optional<ArrayHead> find_array(const IndexReader& index, std::string_view array);
/// Visits the arrays whose names start with `prefix`, in byte order.
void visit_arrays(const IndexReader& index, std::string_view prefix,
                  const std::function<void(const ArrayHead&)>& visit);

/// Reads one array's tree, and keeps recent nodes. Safe on many threads. The index must outlive it.
class BoxTree {
 public:
  /// A box, and the positions of the regions that it meets.
  using Visit = std::function<void(const StoredBox& box, std::span<const std::size_t> regions)>;

  BoxTree(const IndexReader& index, std::string_view array, std::size_t cache_bytes)
      : index_(index), array_(array), cache_(cache_bytes) {}

  /// Throws Corrupt unless the node is lower than its link and within its bounds. With `more`, the pages
  /// after a leaf's are asked for too.
  std::shared_ptr<const BoxNode> load(const BoxLink& link, bool more = false) const;
  /// Visits, once each and in key order, the boxes below `root` that meet any of the regions.
  void search(const BoxLink& root, std::span<const Region> regions, const Visit& visit) const;

 private:
  BoxNode read(const BoxLink& link, bool more) const;

  const IndexReader& index_;
  const std::string array_;
  mutable std::mutex mutex_;
  mutable Lru<std::pair<std::uint8_t, std::string>, std::shared_ptr<const BoxNode>> cache_;
};

}  // namespace cairn::format
