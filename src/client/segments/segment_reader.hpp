// Reads frames of one version from whichever tier has them, and returns only bytes that pass their checksums.
#pragma once

#include <set>

#include "client/cluster/session.hpp"
#include "client/segments/shard_fetch.hpp"

namespace cairn::client {

struct ReadMode {
  Priority priority = Priority::small_read;
  bool stage = false;  ///< If the segment is evicted, the rest of it will be wanted too.
  /// Whether to go through a node's memory: for index pages, when told to, or never, as that node does.
  enum class Sharing : std::uint8_t { always, if_hot, never } sharing = Sharing::if_hot;
  bool likely_common = false;  ///< It goes to the host's sharer without asking its nodes first.
};

/// The node that fetches a segment from the archive, or with `skip` the ones that stand in for it.
NodeId owner_of(const Links& links, const format::SegmentId& segment, std::uint32_t skip = 0);
/// The owner, though it be silent just now. It stages far ahead of a reader, and another would fetch all of
/// that again.
NodeId stager_of(const Links& links, const format::SegmentId& segment);

/// Safe on many threads.
class SegmentReader {
 public:
  /// A read whose first try is under way.
  struct Pending {
    format::FrameRef range;
    ReadMode mode;
    std::optional<ShardFetch> from_buffer;
    std::future<Result<Buffer>> from_node;
    NodeId node = 0;
    std::optional<Result<Buffer>> buffered;  ///< What `from_buffer` gave, if it has been waited for.
  };

  SegmentReader(Session& session, Patience patience) : session_(session), patience_(std::move(patience)) {}

  /// A range that has grown to this is better not joined to the next.
  std::uint32_t longest_read_bytes(const format::SegmentRef& segment) const;
  /// Names the version that is being read, so that a failure speaks of it and not of its base.
  void set_version(TxnId txn) { version_ = txn; }
  /// From now on, bulk reads first try the connections of another of this host's ranks. If it is this one, it
  /// holds up to `memory_bytes` for them.
  void share_connections(std::size_t memory_bytes);
  /// Bytes that prove to be common will come through the host's sharer. Call it before any read.
  void share_common_bytes(TxnId version, std::size_t memory_bytes, bool in_team);
  /// `range` is whole frames.
  Pending start(const format::FrameRef& range, const ReadMode& mode);
  /// Throws Unavailable, Lost or Corrupt.
  Buffer finish(Pending pending);
  Buffer read(const format::FrameRef& range, const ReadMode& mode) { return finish(start(range, mode)); }
  /// Waits for a read that asked the buffer, and returns true if that shows its version to be evicted.
  bool finds_evicted(Pending& pending);
  /// Starts the read anew if it asked the buffer for a version that has since proved to be evicted, or a node
  /// that has since proved slow.
  void redirect(Pending& pending);
  /// Changes when a node may have, or the proxy.
  std::pair<commit::MapStamp, bool> ways();
  /// Has the owner of an evicted segment stage it, if there is room. Waits for nothing.
  void read_ahead(const format::SegmentRef& segment);
  /// Whether the last reads of its segments found them only in the archive.
  bool evicted(TxnId txn);

 private:
  Result<Buffer> first_try(Pending& pending);
  Result<Buffer> try_buffer(const Pending& read, Millis silence);
  Result<Buffer> try_archive(const Pending& read, const Retry& retry, std::uint32_t round);
  void start_archived(Pending& pending);
  void start_archived(Pending& pending, NodeId owner);
  void start_unframed(Priority priority, const format::FrameRef& range, Callback<Buffer> done,
                      const std::stop_token& stop);
  /// Null unless there is one that works, and this reader is still a small one.
  std::shared_ptr<HostProxy> proxy_for(std::size_t bytes);
  void start_shared(Pending& pending);
  /// Asks another node instead of the one that has been asked, if that one lags and the other does not.
  void leave_laggard(Pending& pending);
  Result<Buffer> await_node(Pending& pending);
  TxnId version_or(TxnId owner) const { return version_ == TxnId::none ? owner : version_; }
  void set_evicted(TxnId txn, bool evicted);
  /// Both tiers say that they lack the segment. Asks the coordinator what that means.
  Status explain_absence(const format::SegmentId& segment, const Status& from_archive);

  Session& session_;
  const Patience patience_;
  TxnId version_ = TxnId::none;
  std::shared_ptr<HostSharer> sharer_;
  std::mutex mutex_;
  std::shared_ptr<HostProxy> proxy_;
  std::size_t bulk_bytes_ = 0;
  std::set<TxnId> evicted_;  ///< For their segments, the archive's owners are asked first.
};

}  // namespace cairn::client
