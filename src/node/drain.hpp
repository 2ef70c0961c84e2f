// A node's part in moving versions to the archive.
#pragma once

#include "node/background.hpp"

namespace cairn::node {

/// Uploads the portion's packs, without parity. Those that are already there are left alone.
void drain(Resources& node, Background& background, const commit::Portion& portion,
           const std::stop_token& stop);

commit::TaskResult publish(archive::Archive& archive, const commit::PublishTask& task,
                           const std::stop_token& stop);

}  // namespace cairn::node
