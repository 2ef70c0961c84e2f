// A node's part in moving versions to the archive.
#pragma once

#include "node/background.hpp"

namespace cairn::node {

/// Uploads that share a window of bytes. Each holds only the segments that it is about to send.
struct Uploads {
  Uploads(std::size_t window_bytes, unsigned most) : window(window_bytes), streams(1, most) {}

  Budget window;
  Background streams;
};

/// What all of a node's drains share.
struct Drains {
  explicit Drains(std::size_t memory_bytes) : large(memory_bytes, 48) {}

  Uploads large;
  Uploads small{4 * commit::small_drain_bytes, 4};
};

/// Uploads the share's packs, without parity. Those that are already there are left alone. A held task
/// uploads once `hold` is stopped.
void drain(Resources& node, Drains& drains, const commit::DrainTask& task, std::stop_source hold,
           const std::stop_token& stop);

}  // namespace cairn::node
