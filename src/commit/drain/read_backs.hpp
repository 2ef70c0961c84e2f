// Before the buffer gives up its copy of what a restart point needs, the archive's is read back, since a pack
// may have the right size and wrong bytes. See journal/last-good-copy.md.
#pragma once

#include "commit/protocol/queries.hpp"
#include "commit/room/room_ahead.hpp"

namespace cairn::commit {

class ReadBacks {
 public:
  explicit ReadBacks(CoordinatorState& state) : state_(state) {}

  /// Unlike may_serve_restart, it takes for a base any version that may be one.
  RestartNeed need(TxnId txn) const;
  /// OK if no read stands in the way of its eviction. Otherwise the read's last failure, if any.
  std::optional<Status> ask(TxnId txn, bool starts);
  /// A writer waits for its room.
  void await(TxnId txn);
  /// Those that have just been read back, too late for a writer who was refused. They go at once, since the
  /// read will not count any more when that writer is back.
  std::set<TxnId> owed() const;
  bool any_fails() const;
  bool any_advances() const;
  /// Whether others should be evicted first.
  bool is_slow(TxnId txn) const;
  /// See EvictionLeases::collect.
  void collect(bool may_record);
  void describe(Health& health) const;

 private:
  struct Read {
    TxnId point;
    Spread spread;
    Millis began;
    Millis asked;
    Millis sound_since = began;        ///< It has not failed since.
    std::optional<Millis> good_until;  ///< Once it has ended.
    std::optional<Millis> awaited;
    bool owed = false;
    bool paced = false;
  };

  CoordinatorState& state_;
  std::map<TxnId, Read> reads_;
};

}  // namespace cairn::commit
