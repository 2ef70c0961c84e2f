// What outlived the last catalog: the archive's log and copies, and the nodes' notes.
#pragma once

#include "commit/ledger/ledger.hpp"

namespace cairn::commit {

/// The archive's folders of packs that the log does not account for.
struct Unlogged {
  std::vector<Record> records;   ///< From their copies.
  std::vector<TxnId> nameless;   ///< These have none.
  bool log_has_its_end = false;  ///< Its heads say so.
};

/// The versions of which the copy of a record could tell nothing new.
struct Settled {
  std::set<TxnId> ended;
  std::set<TxnId> as_logged;           ///< Unless the log has lost its end.
  std::set<Incarnation> last_writers;  ///< It has not, if each of these has its head.
};

struct Remains {
  std::vector<Record> archived;  ///< From the archive's log, in its order.
  std::vector<NodeInventory> testimonies;
  std::map<TxnId, NodeInventory>
      places;                        ///< Those that the log has kept since its last gap. They count as notes.
  Incarnation last_incarnation = 0;  ///< The last in the log before this one.
  std::uint64_t log_position = 0;
  bool superseded = false;    ///< The log has another cluster of this incarnation or a later one.
  bool entered = false;       ///< The log has the new catalog's own entry.
  std::vector<Group> groups;  ///< The last catalog's, if a node has kept them.
  std::map<Incarnation, std::set<TxnId>> adopted;  ///< What each has said that it took over.
  std::map<TxnId, Incarnation> last_revised;       ///< Who last logged a mark, loss or prune of the version.

  /// The last stretch of the log that is gone, unless a later copy of all records makes up for it.
  struct Gap {
    std::uint64_t first = 0;
    std::uint64_t next = 0;          ///< The position after it.
    std::size_t records_before = 0;  ///< In `archived`.
    /// For each run, the first version that was persisted after it. No higher one can be missing.
    std::map<std::string, VersionId> known_from;
    std::set<TxnId> pruned;  ///< By what later entries repeat.

    bool may_hide(const std::string& run, VersionId version) const;
    std::string describe() const;
  };
  std::optional<Gap> gap;
  std::uint64_t log_start = 0;  ///< No entry before this is needed.
  Incarnation mended_by = 0;    ///< The last to have logged all its records again.
  Unlogged unlogged;
  std::string doubted_gap;           ///< One that an earlier catalog has mended, and nobody has accepted.
  std::uint64_t doubt_known_to = 0;  ///< The position after the last entry that speaks of it.
  std::set<CredentialId> revoked;
  Ancestors ancestors;
  std::map<Fence, Incarnation> fences;                                ///< With who last logged each.
  std::map<std::string, std::pair<std::string, Incarnation>> owners;  ///< Of their runs, likewise.
  decltype(LogPayload::ousted) ousted;
  struct LoggedKey {
    LastingKey latest;
    Incarnation incarnation = 0;
    std::uint64_t made_at = 0;  ///< See LogPayload.
  };
  std::map<std::string, LoggedKey> lasting;
  std::uint64_t unbroken_from = 0;  ///< No entry is gone from here on.
  /// The last incarnation whose entries begin after a gap. It may have gone on in an older archive, with
  /// versions that it had gone back from. So once the log is mended, nothing before it counts.
  struct Newcomer {
    Incarnation incarnation = 0;
    std::size_t records_before = 0;  ///< In `archived`.
  };
  std::optional<Newcomer> newcomer;
  Incarnation void_below = 0;
  std::set<Incarnation> last_writers;             ///< Of the last entry with records, and of those after it.
  std::map<TxnId, std::string> nameless_lenders;  ///< See ClusterRecord.
  LogPayload bulletin;  ///< The latest of theirs, unless the adopted records are a later catalog's.

  bool of_job = false;  ///< The last catalog confirmed no pin or rule before the archive had it.

  Settled settled() const;
  /// Whether the log has that lasting key, and has lost no later change to it.
  bool vouches_for(const std::string& key) const;

  /// The entries before this position, and after those taken in, are gone.
  void skip(std::uint64_t next);
  /// Call it at the log's end. The survivors make up for a gap that their catalog had passed.
  void allow_for(const Survivors& survivors);
  /// Call it after that, with what was found before the log's end was read. A record or a revision that no
  /// gap accounts for shows that the log has lost its end.
  void take_unlogged(Unlogged found, const Survivors& survivors = {});
  /// Takes in the log's next entry. `founding` and `own` are the new catalog's, if there is one. Throws
  /// Corrupt, or Refused for a newer format, and then changes nothing.
  void take(Incarnation incarnation, std::string_view payload, std::uint64_t founding = 0,
            Incarnation own = std::numeric_limits<Incarnation>::max());

 private:
  void forget_before_newcomer();
};

}  // namespace cairn::commit
