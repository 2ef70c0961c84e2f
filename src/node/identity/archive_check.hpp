// Checks the archive's server when the node starts, so that status names one that cannot be used. The node
// serves meanwhile, and the archive itself creates nothing before the check has passed.
#pragma once

#include "archive/archive.hpp"
#include "base/threads.hpp"

namespace cairn::node {

class ArchiveCheck {
 public:
  /// Tries until the check passes.
  explicit ArchiveCheck(archive::Archive& archive);

  /// Empty unless the last try was refused. Safe on many threads.
  std::string refusal() const;

 private:
  void run(archive::Archive& archive, const std::stop_token& stop);

  mutable std::mutex mutex_;
  std::string refusal_;
  std::jthread thread_;
};

}  // namespace cairn::node
