// The nodes of one version. All hold the same handle, so they never see another that takes its ID.
#pragma once

#include "base/lru.hpp"
#include "mount/node.hpp"

namespace cairn::mount {

/// What all versions of a mount share.
struct Shared {
  const std::shared_ptr<files::ChunkCache> chunks = std::make_shared<files::ChunkCache>(256 * MiB);
  /// The kernel remembers every version that was walked through, so its nodes cannot keep their contents.
  static constexpr std::size_t contents_bytes = 512 * MiB;
  std::mutex mutex;
  Lru<std::string, std::shared_ptr<const Contents>> contents{contents_bytes};
  ReadAhead read_ahead;
};

std::unique_ptr<Node> folder_of(const Version& version, const std::string& identity,
                                std::shared_ptr<Shared> shared);

}  // namespace cairn::mount
