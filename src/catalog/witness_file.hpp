// A few bytes about a node's folder, kept in its host's memory. They outlive the node's process, and no
// snapshot of a disk has them, so they show whether the disk has been put back. A reboot takes them.
#pragma once

#include <optional>

#include "base/config.hpp"
#include "base/file.hpp"
#include "base/ids.hpp"

namespace cairn::catalog {

/// It never throws, since a witness that cannot be kept is only absent. One thread at a time may use it.
class WitnessFile {
 public:
  /// The node must hold its folder's lock. It has one file for each `subject`. This also deletes the user's
  /// files about folders that are gone.
  WitnessFile(const ClusterConfig& config, NodeId self, std::string_view subject,
              const std::filesystem::path& memory = "/dev/shm");

  /// What this node last kept, in any of its lives since the host started.
  const std::optional<std::string>& kept() const { return kept_; }
  /// It waits for no disk.
  void keep(std::string value);

 private:
  void open(const std::filesystem::path& memory, const std::string& prefix);

  std::string folder_;
  std::string owner_;  ///< The cluster and the node. A folder may come to have others.
  std::filesystem::path path_;
  Descriptor file_;
  std::optional<std::string> kept_;
};

}  // namespace cairn::catalog
