// What the coordinator has done, for the log and the metrics. Nothing depends on these.
#pragma once

#include "commit/protocol/records.hpp"

namespace cairn::commit {
namespace event {

/// A version opened, or its record changed state.
struct Changed {
  Record record;
};
/// A version was first held back for room.
struct Blocked {
  Record record;
};
/// A survey of an unpersisted version ended with other news than the last.
struct Repaired {
  Record record;
  std::optional<std::uint32_t> spare_nodes;
  std::string trouble;
  bool whole = false;
};
/// The archive was found to lack some of a version, or a mend has ended.
struct LossChanged {
  Record record;
};
struct NodeSeen {
  NodeId node = 0;
  bool up = false;
};

}  // namespace event

using Event =
    std::variant<event::Changed, event::Blocked, event::Repaired, event::LossChanged, event::NodeSeen>;

}  // namespace cairn::commit
