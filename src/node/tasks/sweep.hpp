// Deletes pruned versions' packs from the archive, sparing those that kept versions refer to.
#pragma once

#include "node/common/background.hpp"

namespace cairn::node {

/// May be repeated, and may run late: a pack that nothing needs is never needed again.
commit::TaskResult sweep(Resources& node, Background& background, const commit::SweepTask& task,
                         const std::stop_token& stop);

}  // namespace cairn::node
