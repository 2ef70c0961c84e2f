// What a rank has put and not yet sent. It waits in memory, and on the host's own disk when memory runs low.
// See journal/spool.md.
#pragma once

#include "client/write/packer.hpp"

namespace cairn::client {

/// One thread adds and another takes, in the same order. A third writes to the disk and a fourth reads, and
/// nobody waits for those beyond a stop, so that a disk which hangs cannot hang the program.
class Spool {
 public:
  struct Batch {
    MemoryPool::Piece memory;
    std::vector<Piece> pieces;
    std::vector<std::uint32_t> copies;  ///< The pieces that are neither borrowed nor empty.
  };

  /// With no folder in `disk`, all stays in memory.
  Spool(const MemoryPool& memory, std::size_t batch_bytes, SpoolConfig disk);
  ~Spool() { discard(); }

  void add(Batch batch);
  /// No more will be added.
  void close();
  /// Empty when it is closed and nothing is left. Throws IoError or Corrupt if the disk has lost the batch.
  std::optional<Batch> take(const std::stop_token& stop);
  /// Frees what is queued.
  void discard();

  /// Why batches cannot go to the disk now. Empty if they can.
  std::string obstacle() const;
  std::uint64_t spilled_bytes() const;

 private:
  class Queue;
  const std::shared_ptr<Queue> queue_;
};

}  // namespace cairn::client
