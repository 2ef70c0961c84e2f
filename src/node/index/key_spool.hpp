// The sorted index entries of the finished writers that call this node home. They stay in memory up to a
// budget. The rest go to nameless files, which vanish with them or with the process.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "base/threads.hpp"
#include "node/common/peer_protocol.hpp"

namespace cairn::node {

/// Safe on many threads, but only one at a time may call put.
class KeySpool {
 public:
  KeySpool(std::filesystem::path folder, std::size_t memory_bytes)
      : folder_(std::move(folder)), memory_bytes_(memory_bytes) {}

  void put(protocol::PutKeys message);
  /// These two never wait for the disk. Forgetting a writer also ends the merged lists that it is part of.
  bool has_all(commit::PartyId writer) const;
  void forget(commit::PartyId writer);
  /// Whether its keys are on a disk that has since failed a read. They stay until it has sent them again.
  bool wants_again(commit::PartyId writer) const;

  /// These throw Unavailable if the entries are no longer all here.
  protocol::MergedKeys merge(const protocol::MergeKeys& request, const std::stop_token& stop);
  protocol::KeyPage fetch(const protocol::FetchKeys& request) const;

 private:
  class List;
  class ListCursor;
  struct Writer {
    std::shared_ptr<List> list;  ///< It does not change once it is whole.
    bool whole = false;
    std::shared_ptr<List> again;  ///< Takes its place once it is whole.
  };
  struct Merged {
    std::vector<commit::PartyId> writers;  ///< Sorted.
    std::shared_ptr<List> list;
  };

  /// These need the lock.
  std::vector<std::shared_ptr<const List>> lists_of(const std::vector<commit::PartyId>& writers) const;
  void drop_merged_with(commit::PartyId writer);
  void discard(std::shared_ptr<List> list);

  const std::filesystem::path folder_;
  const std::size_t memory_bytes_;
  std::atomic<std::size_t> used_bytes_ = 0;
  std::atomic<Instant> read_failed_{Instant::min()};  ///< When a read of a list last failed.
  mutable std::mutex mutex_;
  std::map<commit::PartyId, Writer> writers_;
  std::map<std::uint64_t, Merged> merged_;
  Pool closing_{1};
};

}  // namespace cairn::node
