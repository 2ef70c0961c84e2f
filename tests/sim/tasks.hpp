// The four tasks. Stands for node::TaskRunner and what it runs.
#pragma once

#include "sim/world.hpp"

namespace cairn::sim {

/// A cancelled task may still take a step or more, as a thread would.
void run_task(World& world, Node& node, commit::Task task, std::shared_ptr<const bool> cancelled,
              std::function<void(commit::TaskResult)> done);

}  // namespace cairn::sim
