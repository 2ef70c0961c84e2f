// Lets a rank refer to the bytes of blocks that have not changed. See journal/unchanged-blocks.md.
#pragma once

#include "client/context/sent_blocks.hpp"
#include "client/write/packer.hpp"

namespace cairn::client {

/// For one rank's part of one version. The putting thread uses it until the commit, and then the writer's.
class Reuse {
 public:
  Reuse(SentBlocks& sent, SentBlocks::Rank rank, TxnId txn, TxnId lender);

  bool has_lender() const { return lent_ != nullptr; }
  /// True if the rank has the block that `start` begins, with that digest, in the lender. It then counts as
  /// put.
  bool refers_to(const Piece& start, const Uint128& digest);
  /// For a block that is sent. The digest must be of the very bytes that are.
  void note_put(const Uint128& digest) { own_.digests.push_back(digest); }
  std::uint64_t blocks() const { return blocks_; }

  /// Adds the lender's entries for those blocks, and the table of the segments that they borrow.
  SortedKeys completed(SortedKeys written);
  void note_handed_in(const SortedKeys& keys) { own_.entries = keys.chunks; }
  /// Frees its memory, and hands the digests on to the next version if this one has `committed`.
  void end(bool committed);

 private:
  SentBlocks& sent_;
  const SentBlocks::Rank rank_;
  SentBlocks::Share own_;
  std::shared_ptr<const SentBlocks::Share> lent_;
  std::vector<bool> taken_;        ///< For each of the lender's digests.
  std::vector<std::string> kept_;  ///< The format::range_bound of each entry that is referred to.
  std::uint64_t blocks_ = 0;
};

}  // namespace cairn::client
