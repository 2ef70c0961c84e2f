// While the log is known to lack records, as an older copy's does, so may the archive lack their packs.
// This looks for those of the versions that were persisted last, and puts any loss into the record.
// It also asks the nodes, so a version that is in neither tier shows as lost before the log is mended.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

class ArchiveReview {
 public:
  explicit ArchiveReview(CoordinatorState& state) : state_(state) {}

  /// Starts and collects looks. Call it only once the catalog has been compared with the log.
  void advance(bool outage);
  /// Forgets what it has seen, which may have been in another archive.
  void restart();
  /// Whether some version has yet to be looked for.
  bool pending() const;
  bool fails() const;

 private:
  void list_versions();
  void start_looks();
  void go_past(std::size_t place);

  CoordinatorState& state_;
  std::optional<std::vector<TxnId>> versions_;  ///< The last to be persisted comes first.
  std::size_t next_ = 0;
  std::size_t end_ = 0;  ///< The rest are left to the samples.
  std::map<std::size_t, Spread> looks_;
  Millis outage_at_{0};
};

}  // namespace cairn::commit
