// Takes the lasting keys to the archive's log: see lasting_keys.hpp.
#pragma once

#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

class LastingLog {
 public:
  explicit LastingLog(Ledger& ledger) : ledger_(ledger), logged_(ledger.cluster().logged_edition) {
    ledger.stamp_old_keys();
  }

  bool wants_entry() const { return logged_ < ledger_.lasting().last_setting() || !all_sent_; }
  /// The log may have lost any of them.
  void repeat_all() { logged_ = 0; }

  /// Returns false if the entry has no room for all.
  bool fill(LogPayload& payload) {
    payload.lasting = ledger_.lasting().since(logged_, bytes_per_entry);
    if (!payload.lasting.empty()) payload.made_at = ledger_.cluster().log_position;
    sent_ = payload.lasting.empty() ? logged_ : payload.lasting.back().edition;
    return all_sent_ = ledger_.lasting().since(sent_, 1).empty();
  }

  /// The entry that was last filled is in the log.
  void appended() {
    logged_ = sent_;
    if (logged_ <= ledger_.cluster().logged_edition) return;
    ClusterRecord cluster = ledger_.cluster();
    cluster.logged_edition = logged_;
    ledger_.save(cluster);
  }

 private:
  /// An entry with prunes must fit in the reserve of a full archive.
  static constexpr std::size_t bytes_per_entry = 32 * KiB;

  Ledger& ledger_;
  std::uint64_t logged_;
  std::uint64_t sent_ = 0;
  bool all_sent_ = true;
};

}  // namespace cairn::commit
