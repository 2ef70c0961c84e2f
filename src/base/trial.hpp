// Switches between rival designs, so that one build can time them all. See journal/trade-offs.md.
#pragma once

#include <cstdlib>
#include <string_view>

namespace cairn {

inline bool on_trial(std::string_view design) {
  static const char* const chosen = std::getenv("CAIRN_TRIAL");
  return chosen != nullptr && design == chosen;
}

/// The second parity shard, or third copy, is written only when a node fails.
inline bool one_spare() { return on_trial("one-parity") || on_trial("mirror"); }

}  // namespace cairn
