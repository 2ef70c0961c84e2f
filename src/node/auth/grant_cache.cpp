#include "node/auth/grant_cache.hpp"

#include "client/cluster/credential_protocol.hpp"

namespace cairn::node {
namespace {

/// An older voucher still counts, but its use fetches a new one.
constexpr Millis fresh_for = 5s;
/// Of the news that a credential is unknown or waits, which a recovery or a confirmation ends.
constexpr Millis denial_life = 1500ms;
/// Rides out a change of coordinator.
constexpr Millis patience = 5s;

}  // namespace

std::shared_ptr<const commit::Grant> GrantCache::grant(CredentialId id) {
  if (id <= CredentialId::owner) return owner_;
  std::unique_lock lock(mutex_);
  const auto found = vouchers_.find(id);
  if (found == vouchers_.end()) return nullptr;
  const Voucher voucher = found->second;
  const auto age = Clock::now() - voucher.asked;
  const bool renew = age > fresh_for && !waiting_.contains({id, {}});
  const bool doubted = voucher.asked < issuer_ended_;
  lock.unlock();

  if (voucher.grant) voucher.grant->demand_valid(commit::wall_time());
  const bool denies = !voucher.grant || voucher.grant->unconfirmed;
  if (doubted || age > (denies ? denial_life : protocol::voucher_life)) return nullptr;
  if (!voucher.grant) commit::refuse_unknown_credential();
  if (renew) fetch(id, {}, [](const Status&) {});
  return voucher.grant;
}

std::optional<std::string> GrantCache::run_of(TxnId txn) {
  const std::lock_guard lock(mutex_);
  return runs_.find(txn);
}

void GrantCache::fetch(CredentialId id, std::vector<TxnId> txns, Fetched done) {
  const Question question{id, std::move(txns)};
  {
    const std::lock_guard lock(mutex_);
    std::vector<Fetched>& waiters = waiting_[question];
    waiters.push_back(std::move(done));
    if (waiters.size() > 1) return;
  }
  ask(question, after(patience));
}

void GrantCache::note(commit::Grant grant, Instant asked) {
  const std::lock_guard lock(mutex_);
  Voucher& voucher = vouchers_[grant.id];
  // An answer from before a revocation can arrive after the news of it.
  if (voucher.grant && voucher.grant->revoked) return;
  voucher = {std::make_shared<commit::Grant>(std::move(grant)), asked};
}

void GrantCache::ask(const Question& question, Instant deadline) {
  const auto answered = [=, this, asked = Clock::now()](Result<commit::Answer> reply) {
    Status status = reply.ok() ? reply.value().status : reply.failure();
    if (status.ok()) {
      take(question, std::move(reply.value()), asked);
    } else if (Clock::now() < deadline) {
      return node_.session.network.schedule(50ms, [=, this] { ask(question, deadline); });
    } else {
      status = failure(Errc::unavailable, "the credential cannot be checked: {}", status.message);
    }
    std::unique_lock lock(mutex_);
    const auto waiters = std::move(waiting_.extract(question).mapped());
    lock.unlock();
    for (const Fetched& done : waiters) done(status);
  };
  const commit::Ask vouch{commit::query::Vouch{question.first, question.second}, node_.links().map()->stamp};
  node_.links().call(node_.self, client::Lane::small, vouch, {.timeout = 1s}, answered);
}

void GrantCache::take(const Question& question, commit::Answer answer, Instant asked) {
  if (!answer.grants.empty()) {
    if (const commit::Grant& grant = answer.grants.front();
        grant.revoked && grant.access == commit::Access::administer) {
      const std::lock_guard lock(mutex_);
      issuer_ended_ = Clock::now();
    }
    note(std::move(answer.grants.front()), asked);
  }
  const std::lock_guard lock(mutex_);
  if (answer.grants.empty()) vouchers_[question.first] = {nullptr, asked};
  for (std::size_t i = 0; i < std::min(question.second.size(), answer.runs.size()); ++i) {
    if (!answer.runs[i].empty()) runs_.insert(question.second[i], std::move(answer.runs[i]), 1);
  }
}

}  // namespace cairn::node
