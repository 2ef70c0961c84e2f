// Releases up to 0.3.0 kept a version's record only in its entry of the log. The audit gives each its copy.
#pragma once

#include "archive/log.hpp"
#include "commit/protocol/records.hpp"

namespace cairn::node {

class OldRecords {
 public:
  OldRecords(archive::Archive& archive, archive::Patience patience)
      : archive_(archive), patience_(std::move(patience)) {}

  /// Takes in the log's next entry. These throw as the archive does.
  void take(const archive::LogEntry& entry);
  /// Whether it has met a record that has no copy.
  bool is_needed() const { return !lacking_.empty(); }
  /// Call it once the whole log is taken in. `end` is no later than the position after its last entry.
  void write_copies(Incarnation incarnation, std::uint64_t end);

 private:
  /// Takes in the entries from `position` on, and rewrites copies by them. Returns the next position.
  std::uint64_t catch_up(Incarnation incarnation, std::uint64_t position);

  archive::Archive& archive_;
  const archive::Patience patience_;
  std::optional<std::set<std::string>> copies_;  ///< Listed at the first entry of such a release's cluster.
  std::uint64_t founding_ = 0;
  std::map<TxnId, commit::Record> lacking_;
};

}  // namespace cairn::node
