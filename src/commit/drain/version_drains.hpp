// Takes the data of committed versions to the archive, until each is ready for the log.
#pragma once

#include <ranges>

#include "commit/core/drain_meter.hpp"
#include "commit/core/state.hpp"
#include "commit/drain/drain_pauses.hpp"
#include "commit/drain/evidence.hpp"

namespace cairn::commit {

class VersionDrains {
 public:
  VersionDrains(CoordinatorState& state, DrainMeter& meter, Evidence& evidence)
      : state_(state), meter_(meter), evidence_(evidence) {}

  /// Starts and collects uploads.
  void advance(bool repairing, bool archive_answers);
  /// Has what they borrow checked. Call it after the evidence has advanced.
  void check_borrowed();
  void stop();
  /// Whether this term or an earlier one may have started to upload it.
  bool may_have_begun(const Record& record) const {
    return drains_.contains(record.txn) || record.order <= inherited_up_to_;
  }

  /// Up to `most` versions for the log's next entry, each run's in order. One that `may_enter` refuses holds
  /// up the rest of its run.
  std::vector<const Record*> take_ready(std::size_t most,
                                        const std::function<bool(const Record&)>& may_enter);
  /// Whether an entry that has it, perhaps an earlier coordinator's, may yet arrive.
  bool may_be_logged(const Record& record) const;
  /// The publisher lacked one of its packs.
  void repeat(TxnId txn);
  bool any_drained() const { return std::ranges::any_of(drains_ | std::views::values, &Drain::is_drained); }

  /// Takes the bytes that the meter knows to be under way, and adds those of the versions that have drained.
  std::uint64_t sent_bytes(std::uint64_t under_way) const;
  /// Those that cannot drain for lack of their shards, or of what they borrow.
  std::set<TxnId> unreadable(bool archive_answers) const;
  bool any_fails() const;
  /// Whether the archive has kept refusing one that can be read.
  bool any_refused() const;
  void describe(Health& health) const;

 private:
  enum class Phase : std::uint8_t {
    waiting,    ///< For another turn. Some of its packs may be in the archive.
    held,       ///< Its tasks have started, but may not upload yet.
    uploading,  ///< It has `uploads`, as it does when it is held.
    unchecked,  ///< Its own packs are there. What it borrows has yet to be checked.
    drained,
  };
  struct Drain {
    Phase phase = Phase::waiting;
    std::optional<Spread> uploads;
    bool ever_sent = false;  ///< To the log. This outlasts a repeat.
    bool repeated = false;

    void enter(Phase next) { phase = next, uploads.reset(); }
    bool is_drained() const { return phase >= Phase::unchecked; }
    bool fails() const { return uploads && uploads->fails(); }
  };

  Phase phase_of(TxnId txn) const;
  std::size_t count_started() const;
  std::size_t count_drained() const;
  std::vector<const Record*> next_to_drain(const std::set<TxnId>& deferred) const;
  void start(const Record& record, Phase phase);
  std::uint64_t sent_beside(std::string_view run, std::uint64_t bytes) const;

  CoordinatorState& state_;
  DrainMeter& meter_;
  Evidence& evidence_;
  std::map<TxnId, Drain> drains_;  ///< The unpersisted versions that have had a turn in this term.
  std::uint64_t inherited_up_to_ = state_.ledger.last_order();  ///< Earlier terms committed these.
  std::set<TxnId> giving_way_;  ///< See overtaking.hpp. Some may have had no turn.
  DrainPauses pauses_{state_};
};

}  // namespace cairn::commit
