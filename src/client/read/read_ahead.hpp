// Fetches and stages what lies ahead of a version's reads, where they follow their writers' order.
#pragma once

#include "base/lru.hpp"
#include "client/read/speculation.hpp"
#include "client/read/trails.hpp"
#include "client/segments/early_bytes.hpp"
#include "format/index.hpp"

namespace cairn::client {

/// Safe on many threads.
class ReadAhead {
 public:
  struct Setup {
    SegmentReader& reader;
    const format::IndexReader& index;
    EarlyBytes& early;
    TxnId version = TxnId::none;
    Millis patience{0};
    bool restart = false;
    bool archive_alone = false;
  };

  explicit ReadAhead(const Setup& setup)
      : setup_(setup), trails_({setup.early.capacity(), setup.restart, setup.archive_alone}) {}
  ~ReadAhead() { setup_.early.forget(this); }

  /// It may wait for a page of the segment table, but not for data.
  void note(const Trails::Read& read);
  /// The same for the blocks of a guess, in their order. It stages ahead of those that lie close together.
  void note_guessed(std::span<const format::FrameRef> blocks);

 private:
  void follow(const format::FrameRef& edge, Trails::Lead lead);
  /// The segments beyond `from`, nearest first, that hold the next `bytes`, as far as they are known.
  std::vector<format::SegmentRef> beyond(const format::SegmentId& from, const Trails::Lead& lead,
                                         std::uint64_t bytes) const;
  void stage(const format::SegmentRef& segment);

  const Setup setup_;
  Speculation table_reads_;
  std::mutex mutex_;
  Trails trails_;
  Lru<format::SegmentId, Done> staged_{4096};
};

}  // namespace cairn::client
