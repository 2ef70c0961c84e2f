// Lets a rank refer to the bytes of blocks that have not changed. See journal/unchanged-blocks.md.
#pragma once

#include <openssl/types.h>

#include "client/context/sent_blocks.hpp"
#include "client/write/packer.hpp"

namespace cairn::client {

/// For one rank's part of one version. The putting thread uses it until the commit, and then the writer's.
class Reuse {
 public:
  /// Up to a frame of a block's next bytes, or none at its end.
  using Bytes = std::function<ByteView()>;

  Reuse(SentBlocks& sent, SentBlocks::Rank rank, TxnId txn, TxnId lender);

  /// True if the rank has the block that `start` begins, with these bytes, in the lender. It then counts as
  /// put.
  bool refers_to(const Piece& start, const Bytes& next);
  std::uint64_t blocks() const { return blocks_; }

  /// Adds the lender's entries for those blocks, and the table of the segments that they borrow.
  SortedKeys completed(SortedKeys written);
  void note_handed_in(const SortedKeys& keys) { own_.entries = keys.chunks; }
  /// Frees its memory, and hands the digests on to the next version if this one has `committed`.
  void end(bool committed);

 private:
  Uint128 digest_of(const Piece& start, const Bytes& next);

  SentBlocks& sent_;
  const SentBlocks::Rank rank_;
  const std::shared_ptr<EVP_CIPHER_CTX> gmac_;
  SentBlocks::Share own_;
  std::shared_ptr<const SentBlocks::Share> lent_;
  std::vector<bool> taken_;        ///< For each of the lender's digests.
  std::vector<std::string> kept_;  ///< The format::range_bound of each entry that is referred to.
  std::uint64_t blocks_ = 0;
};

}  // namespace cairn::client
