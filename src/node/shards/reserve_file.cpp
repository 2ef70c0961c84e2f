#include "node/shards/reserve_file.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/file.hpp"

namespace cairn::node {
namespace {

std::filesystem::path reserve_of(const NodeConfig& node) { return node.folder / "reserve"; }
std::uint64_t reserve_bytes(const NodeConfig& node) { return std::min(node.capacity_bytes / 32, 8 * MiB); }

bool holds_reserve(const NodeConfig& node) {
  std::error_code absent;
  return file_size(reserve_of(node), absent) > 0 && !absent;
}

// Keeps the reserve only if `spare` more bytes fit beside it. The free space would not show a quota.
bool hold_reserve(const NodeConfig& node, std::uint64_t spare) {
  const Descriptor file(::open(reserve_of(node).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  const bool fits =
      file && ::posix_fallocate(file.get(), 0, static_cast<off_t>(reserve_bytes(node) + spare)) == 0;
  std::error_code ignored;  // The store and the catalog report a disk that fails.
  resize_file(reserve_of(node), fits ? reserve_bytes(node) : 0, ignored);
  return fits;
}

}  // namespace

void free_reserve_if_full(const NodeConfig& node) {
  if (holds_reserve(node) && !hold_reserve(node, reserve_bytes(node) / 2))
    spdlog::warn("{} has no space left, so its reserve is given up", node.folder.string());
}

void tend_reserve(const NodeConfig& node, bool in_touch) {
  const std::uint64_t spare = 2 * reserve_bytes(node);
  std::error_code unknown;
  if (!holds_reserve(node) && space(node.folder, unknown).available > reserve_bytes(node) + spare) {
    hold_reserve(node, spare);
  } else if (!in_touch) {
    free_reserve_if_full(node);
  }
}

}  // namespace cairn::node
