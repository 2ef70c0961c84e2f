// A node's part in moving versions to the archive.
#pragma once

#include <condition_variable>

#include "commit/protocol/drain_share.hpp"
#include "node/common/background.hpp"
#include "node/common/transfer_window.hpp"

namespace cairn::node {

/// Holds the uploads of some versions still. Safe on many threads.
class UploadPauses {
 public:
  void pause(const commit::PauseTask& task, const std::stop_token& stop);
  void await_end(TxnId txn, const std::stop_token& stop);

 private:
  std::mutex mutex_;
  std::condition_variable_any ended_;
  std::multiset<TxnId> paused_;
};

/// Where uploads stand among others. See DrainTask.
struct UploadLine {
  Owner lane = Owner::none;
  std::uint64_t order = 0;
  std::uint64_t bytes_per_s = 0;
};

/// Uploads that share some memory and a window. Safe on many threads.
class Uploads {
 public:
  Uploads(std::size_t memory_bytes, unsigned most_streams, UploadPauses& pauses);

  /// Reads the packs from either tier, uploads them, and tells `stored` of each, on any thread. Returns when
  /// none is under way. After one fails, the rest are skipped and its failure is thrown. If they are `loose`,
  /// each is one segment, and gets a name of its own.
  void send(
      Resources& node, client::SegmentReader& reader, const std::vector<commit::Pack>& packs,
      const std::stop_token& stop,
      const std::function<void(const commit::Pack&)>& stored = [](const commit::Pack&) {},
      const UploadLine& line = {}, bool loose = false);
  TransferWindow& window() { return window_; }

 private:
  UploadPauses& pauses_;
  Budget memory_;
  TransferWindow window_;
};

/// What all of a node's drains share.
struct Drains {
  explicit Drains(std::size_t memory_bytes) : large(memory_bytes, 64, pauses) {}

  UploadPauses pauses;
  Uploads large;
  Uploads small{4 * commit::small_drain_bytes, 32, pauses};
  Background looks{1, 48};
};

/// If it does, a request that has just failed tells of its own object, and not of an outage.
bool archive_answers(Resources& node, const std::stop_token& stop);

/// Uploads the share's packs, without parity. Those that an earlier try has stored are left alone. A held
/// task uploads once `hold` is stopped. A failure for want of nodes to read from is returned, and any other
/// thrown.
commit::TaskResult drain(Resources& node, Drains& drains, const commit::DrainTask& task,
                         const std::stop_source& hold, const std::stop_token& stop);

}  // namespace cairn::node
