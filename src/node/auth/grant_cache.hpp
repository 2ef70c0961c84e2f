// What a node has heard from the coordinator about credentials, and about the runs of transactions. So it
// asks once for a version, not once for a shard.
#pragma once

#include "base/lru.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

/// Safe on many threads. The node's session must stop before it is destroyed.
class GrantCache {
 public:
  using Fetched = std::function<void(const Status&)>;

  explicit GrantCache(Resources& node) : node_(node) {}

  /// Null if it must be fetched first. Throws Refused if it is known not to be valid.
  std::shared_ptr<const commit::Grant> grant(CredentialId id);
  /// Empty if it has not been fetched, or the catalog does not know it.
  std::optional<std::string> run_of(TxnId txn);
  /// Asks about both. `done` may run on any thread, and must not block.
  void fetch(CredentialId id, std::vector<TxnId> txns, Fetched done);
  void note(commit::Grant grant, Instant asked);

 private:
  using Question = std::pair<CredentialId, std::vector<TxnId>>;
  struct Voucher {
    std::shared_ptr<const commit::Grant> grant;  ///< Null if the catalog does not know it.
    Instant asked;
  };

  void ask(const Question& question, Instant deadline);
  void take(const Question& question, commit::Answer answer, Instant asked);

  Resources& node_;
  const std::shared_ptr<const commit::Grant> owner_ =
      std::make_shared<commit::Grant>(commit::Grant::unlimited(CredentialId::owner));
  std::mutex mutex_;
  std::map<CredentialId, Voucher> vouchers_;
  /// When the coordinator last showed a revoked administrator. What it issued may have ended with it, so
  /// older vouchers are fetched again.
  Instant issuer_ended_;
  Lru<TxnId, std::string> runs_{65536};
  std::map<Question, std::vector<Fetched>> waiting_;
};

}  // namespace cairn::node
