// The calls that a buffer node serves, apart from the commit protocol's.
#pragma once

#include <cairn/status.hpp>

#include "base/priority.hpp"
#include "commit/protocol/messages.hpp"

namespace cairn::protocol {

struct Stored {
  /// Zero if the node took nothing, as it is full until the drain has caught up. That is no failure of the
  /// node, so the writer waits for it.
  BootId boot = 0;
  Millis room_wait{0};  ///< For how long meanwhile the node waited to be allowed to evict.
};

/// The body is a shard's header and bytes. The reply comes when they are durable.
struct PutShard {
  static constexpr std::uint16_t type = 10;
  using Reply = Stored;
  Priority priority = Priority::checkpoint;
  /// It repairs an open version or a second slot, and is refused unless all that the node owes to committed
  /// versions fits beside it and the reserve.
  bool yields = false;
  bool repairs = false;
};

struct ReadShard {
  static constexpr std::uint16_t type = 11;
  using Reply = Buffer;
  format::ShardId id;
  std::uint32_t offset = 0;
  std::uint32_t length = 0;
  Priority priority = Priority::checkpoint;
  bool verify = false;
  /// If not zero, a node that has lately sent these bytes so often replies with none: use ReadCommon then.
  std::uint8_t most_copies = 0;
  bool with_checksum = false;  ///< The bytes are followed by their CRC32C, which shows damage on the way.
  bool stands_in = false;  ///< It only races another node's late shard, so it waits until this one has time.
  std::uint8_t precedence = 0;  ///< Among its host's reads. The higher, the more it costs to do without.
};

/// Has a node, or a rank of the same host, make a plain read once for all who want the same bytes.
struct ReadCommon {
  static constexpr std::uint16_t type = 43;
  using Reply = Buffer;
  ReadShard read;
  NodeId holder = 0;
  bool for_hosts = false;  ///< The holder has sent enough copies, and the callers serve a host each.
  Priority priority = Priority::small_read;  ///< Of the reply.
};

/// Reads whole frames of an evicted segment through its owner node. With `may_redirect`, one that many ask
/// for the same bytes replies with none: use ReadShared then.
struct ReadArchived {
  static constexpr std::uint16_t type = 12;
  using Reply = Buffer;
  format::FrameRef range;
  bool bulk = false;  ///< The rest of the segment will be wanted too, so stage it if there is room.
  Millis patience{0};
  bool may_redirect = false;
  Priority priority = Priority::checkpoint;
  /// The range may start and end inside frames, so the reader checks it. With `bulk` it is only a guess at
  /// what will be wanted, and the node replies with no bytes unless it has the whole segment, or room for it.
  bool unframed = false;
};

/// Has a node decode frames and send only parts of them, end to end and followed by their parts_checksum. It
/// must hold the range's main_shard, or be the owner of an evicted segment. With no bytes, it declines. Only
/// the first frame may be wide.
struct ReadParts {
  static constexpr std::uint16_t type = 38;
  using Reply = Buffer;
  static constexpr std::size_t most_parts = 4096;
  static constexpr std::size_t longest_range_bytes = 1 * MiB;  ///< The parts are no longer than their range.
  struct Part {
    std::uint32_t step = 0;  ///< To its frame, from that of the part before or from the range's start.
    std::uint32_t skip = 0;
    std::uint32_t size = 0;
    std::uint32_t stride = 0;  ///< There are `count` such runs of bytes, each this far after the one before.
    std::uint32_t count = 1;
  };
  ReadArchived frames;
  bool evicted = false;
  std::vector<Part> parts;
};

/// Has a node look up keys in leaves of one index. It sends the values of the first few or of all, each empty
/// if the leaf lacks the key, as an encoded list followed by its parts_checksum. With no bytes, it declines.
struct FindEntries {
  static constexpr std::uint16_t type = 57;
  using Reply = Buffer;
  static constexpr std::size_t most_leaves = 1024;
  static constexpr std::size_t most_bytes = 256 * KiB;  ///< Of keys, and of values, but for the last.
  static constexpr Millis life = 2s;                    ///< Then the reader fetches the leaves.
  struct Leaf {
    format::FrameRef page;
    std::vector<std::string> keys;
  };
  std::vector<Leaf> leaves;
};

/// Reads whole frames through a node's memory, for index pages, and evicted bytes that many ranks want.
struct ReadShared {
  static constexpr std::uint16_t type = 13;
  using Reply = Buffer;
  format::FrameRef range;
  Millis patience{0};
  Priority priority = Priority::small_read;
};

/// Checks the archive's own copy of a segment.
struct VerifyArchived {
  static constexpr std::uint16_t type = 14;
  using Reply = Done;
  format::SegmentRef segment;
  Millis patience = 20s;
};

/// Checks that the archive's log has no gap. The segment is one that the caller may read.
struct VerifyLog {
  static constexpr std::uint16_t type = 29;
  using Reply = Done;
  format::SegmentRef segment;
  Millis patience = 20s;
};

/// Has the owner node keep a copy of the segment on its disk.
struct StageSegment {
  static constexpr std::uint16_t type = 15;
  using Reply = bool;  ///< Whether it lacked the copy.
  format::SegmentRef segment;
  Millis patience = 20s;
  bool read_ahead = false;  ///< Only a hint, which the node ignores unless it is sure of the room.
};

/// Drops a version from the node, which first makes sure that it is persisted.
struct Evict {
  static constexpr std::uint16_t type = 16;
  using Reply = Done;
  TxnId txn = TxnId::none;
};

struct KeyChunk {
  std::string first_key;
  std::string run;  ///< As one frame.
  std::uint32_t entries = 0;
};

/// Some of a writer's sorted index entries, for its home to hold until the version is decided.
struct PutKeys {
  static constexpr std::uint16_t type = 17;
  using Reply = Done;
  commit::PartyId party = 0;
  std::uint32_t first_chunk = 0;
  std::uint32_t total_chunks = 0;
  std::vector<KeyChunk> chunks;
  bool revised = false;  ///< See commit::Receipt.
};

struct Held {
  TxnId txn = TxnId::none;
  std::uint64_t shard_bytes = 0;
  std::uint64_t staged_bytes = 0;
  bool trimmed = false;
  std::uint64_t shard_sum = 0;  ///< These two are the node's parts of those in commit::Totals.
  std::uint64_t staged_sum = 0;
};

struct HeldPage {
  std::vector<Held> held;
  std::optional<TxnId> next;  ///< Where to go on, unless this is the last page.
};

struct ListHeld {
  static constexpr std::uint16_t type = 18;
  using Reply = HeldPage;
  TxnId from = TxnId::none;
};

struct NodeReport {
  NodeStatus status;
  bool in_touch = false;  ///< With a coordinator.
  bool catalog_full_strength = false;
  std::vector<std::string> problems;  ///< That do not keep it from serving.
  std::string notice;                 ///< One that does not make the cluster unhealthy either.
  commit::SlowParts slow;
};

struct GetStatus {
  static constexpr std::uint16_t type = 19;
  using Reply = NodeReport;
};

/// The news in the node's map, or an empty one.
struct GetMap {
  static constexpr std::uint16_t type = 37;
  using Reply = commit::ClusterMap;
  commit::MapStamp known;
};

/// Fails as Unavailable unless the node would do as a home.
struct InTouch {
  static constexpr std::uint16_t type = 39;
  using Reply = Done;
  /// The caller's home, if that may only be busy. A node that is busy too is no better while that one is up.
  std::optional<NodeId> rather_than;
};

struct Recovered {
  RecoverReport report;  ///< Without `lost`, which would name a run once for each version.
  std::map<std::string, std::set<VersionId>> lost;
};

struct Recover {
  static constexpr std::uint16_t type = 20;
  using Reply = Recovered;
  enum class Try : std::uint8_t {
    probe,  ///< Only asks whether this node would take it.
    first,
    again,  ///< Never replaces the catalog, and fails with Aborted if none serves.
  };
  Try which = Try::probe;
  std::set<NodeId> stopped;     ///< Silent nodes that are known not to be running.
  bool disks_gone = false;      ///< What failed or unreadable disks may have counts as lost.
  bool trial = false;           ///< If the archive is a copy, its original is left alone.
  bool even_if_paused = false;  ///< A holder of the archive that looks paused is replaced.
};

/// Has the node write the records of a closed catalog to the archive, for the next job.
struct LeaveHandover {
  static constexpr std::uint16_t type = 60;
  using Reply = Done;
};

/// Asks which of these the node holds. They are all of one transaction.
struct FindShards {
  static constexpr std::uint16_t type = 21;
  /// Places in the list.
  struct Reply {
    std::vector<std::uint32_t> held;
    std::vector<std::uint32_t>
        doubtful;  ///< It may have them, but their disk has failed or cannot read them.
    BootId boot = 0;
  };
  std::vector<format::ShardId> shards;
};

}  // namespace cairn::protocol
