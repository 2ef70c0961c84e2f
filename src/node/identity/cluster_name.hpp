// Which catalog a folder belongs to. Secrets and addresses may change, so neither tells that.
#pragma once

#include "base/config.hpp"
#include "base/ids.hpp"
#include "commit/protocol/records.hpp"

namespace cairn::node {

/// Releases up to 0.3.0 drew odd foundings, and later ones draw even ones. This stands for any of the former.
constexpr std::uint64_t some_odd_founding = 1;
inline std::uint64_t draw_founding() { return (random_u64() | 2) & ~std::uint64_t{1}; }

/// Every catalog draws its `founding` at random, and has it in its records and its entries of the log.
struct ClusterName {
  Incarnation incarnation = 0;
  std::uint64_t founding = 0;  ///< 0 is no name.

  /// Whether a catalog with that founding may be the one that is named.
  bool fits(std::uint64_t other) const {
    return founding == some_odd_founding ? other % 2 == 1 : other == founding;
  }
  auto operator<=>(const ClusterName&) const = default;
};

/// The node's folder, and its disks.
std::vector<std::filesystem::path> folders_of(const NodeConfig& node);
/// No name if the folder has none, or a damaged one. Throws IoError, and Refused for a newer format.
ClusterName read_name(const std::filesystem::path& folder);
/// Each with a place that has it.
using FolderNames = std::map<ClusterName, std::filesystem::path>;
/// All that the node's places have, and the ancestors of its catalog, which must be closed.
FolderNames read_names(const NodeConfig& node, commit::Ancestors& ancestors);
/// Names all the node's folders that can be written.
void write_name(const NodeConfig& node, const ClusterName& name);

/// Asks a node for the name in its folder.
struct GetClusterName {
  static constexpr std::uint16_t type = 140;
  using Reply = ClusterName;
};

}  // namespace cairn::node
