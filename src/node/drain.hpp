// A node's part in moving versions to the archive.
#pragma once

#include "node/background.hpp"

namespace cairn::node {

/// What all of a node's drains share.
struct Drains {
  Background large;
  Background small{4 * commit::small_drain_bytes, 4};
  /// Large packs are gathered one at a time, so that the first is uploading while the next is read.
  std::mutex gathering;
};

/// Uploads the share's packs, without parity. Those that are already there are left alone. A held task
/// uploads once `hold` is stopped.
void drain(Resources& node, Drains& drains, const commit::DrainTask& task, std::stop_source hold,
           const std::stop_token& stop);

}  // namespace cairn::node
