// Tells whether a node's disks have all the shards that it left on them. A count rises with each change, on
// every disk and then in the host's memory.
#pragma once

#include <mutex>

#include "catalog/witness_file.hpp"

namespace cairn::node {

/// Safe on many threads, but only one at a time may raise the count.
class DiskWitness {
 public:
  DiskWitness(catalog::WitnessFile memory, std::vector<std::filesystem::path> shard_folders);

  /// When the disks last lost shards, or may have, by the host's time since 1970. An empty disk, an old one
  /// and a reboot all count. A restart does not, and does not forget them either.
  Millis emptied() const;
  void note_emptied();
  /// Call it after the disks have changed. It waits for them.
  void raise();

 private:
  /// A later release may read it, so see base/serial.hpp before changing it.
  struct Known {
    std::uint64_t count = 0;
    std::uint64_t disks = 0;
    Millis emptied{0};
  };

  catalog::WitnessFile memory_;
  const std::vector<std::filesystem::path> folders_;
  mutable std::mutex mutex_;
  Known known_;
};

}  // namespace cairn::node
