#pragma once

#include "base/ids.hpp"

namespace cairn::commit {

struct Announce {
  static constexpr std::uint16_t type = 104;
  Term term = 0;
  NodeId coordinator = 0;
};

}  // namespace cairn::commit
