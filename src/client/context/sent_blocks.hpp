// What this process's ranks have in their last committed versions. See journal/unchanged-blocks.md.
#pragma once

#include <mutex>

#include "client/cluster/protocol.hpp"

namespace cairn::client {

/// Safe on many threads.
class SentBlocks {
 public:
  using Rank = std::pair<std::string, std::uint32_t>;  ///< With its run.
  struct Share {
    TxnId txn = TxnId::none;
    std::vector<Uint128> digests;  ///< Sorted.
    std::vector<protocol::KeyChunk> entries;
  };

  /// Null if it is not remembered.
  std::shared_ptr<const Share> find(const Rank& rank, TxnId txn) {
    const std::lock_guard lock(mutex_);
    for (const auto& share : shares_[rank]) {
      if (share && share->txn == txn) return share;
    }
    return nullptr;
  }

  void add(const Rank& rank, Share share) {
    const std::lock_guard lock(mutex_);
    auto& [last, before] = shares_[rank];
    before = std::exchange(last, std::make_shared<const Share>(std::move(share)));
  }

  void forget(const Rank& rank) {
    const std::lock_guard lock(mutex_);
    shares_.erase(rank);
  }

  const Uint128 digest_key = random_u128();

 private:
  std::mutex mutex_;
  /// Two, since another rank may open the next version before the last has committed.
  std::map<Rank, std::array<std::shared_ptr<const Share>, 2>> shares_;
};

}  // namespace cairn::client
