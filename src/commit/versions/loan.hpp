// Where the bytes are that an open version borrows. A search for all that its base has begins when it opens.
// Only if that will not do does the commit wait for another, for just what the version's own index names.
// See journal/fresh-evidence.md.
#pragma once

#include "commit/core/state.hpp"

namespace cairn::commit {

class Loan {
 public:
  /// Call it in every step, for a version that has a base.
  void advance(CoordinatorState& state, const Record& heir);
  /// What was found no longer counts.
  void doubt() { search_.reset(), found_ = false; }

  /// Whether writers that have the bytes may borrow them all the same, or why not. Empty for a few seconds at
  /// most.
  const std::optional<Status>& offer() const { return offer_; }
  bool found() const { return found_; }
  /// Why not, if the search has failed or is slow.
  Status trouble() const;
  /// Of the segments that were found in the buffer, and so not looked for in the archive.
  const std::vector<Holding>& holdings() const { return holdings_; }
  /// The versions that wrote a segment which has no shard to spare, and which the archive lacks.
  const std::set<TxnId>& lacking() const { return lacking_; }

 private:
  using Losses = std::map<TxnId, ArchiveLoss>;

  void start(CoordinatorState& state, const Record& heir);
  /// Whether some version of the run lacks a pack that one of the lenders may have written.
  bool lender_has_loss(const Ledger& ledger, const std::string& run, const Losses& apart_from) const;
  void conclude(const CoordinatorState& state, const Record& heir);

  std::optional<Spread> search_;
  bool exact_ = false;  ///< The last search went by the heir's own index.
  Millis began_{0};
  Millis patience_{0};
  bool slow_ = false;
  bool found_ = false;
  std::uint32_t base_revision_ = 0;
  std::optional<Status> offer_;
  std::vector<Holding> holdings_;
  std::set<TxnId> lacking_;
  std::set<TxnId> lenders_;
  Losses known_losses_;          ///< When the last search began.
  std::uint64_t revisions_ = 0;  ///< The ledger's, when they were last compared.
};

}  // namespace cairn::commit
