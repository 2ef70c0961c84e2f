#include "commit/core/replay_guard.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_subjects = 4096;

/// A name that is the same for orders which could undo each other. Nothing if the query is no order.
template <class Question>
std::optional<std::string> subject_of(const Ledger& ledger, const Question& question) {
  using namespace query;
  if constexpr (among<Question, Prune, Remove, SetRule, SetDrain>) {
    return question.run;
  } else if constexpr (among<Question, SetQuota>) {
    return question.quota.prefix;
  } else if constexpr (among<Question, Abort, Mark, Lose>) {
    // A mark goes to the version's heirs too.
    TxnId first = question.txn;
    for (const Record* record = ledger.find(first); record != nullptr && record->base;
         record = ledger.find(first))
      first = record->base->txn;
    return serial::encode(first);
  } else if constexpr (among<Question, SaveGrant, Revoke, Confirm, Enlist, Retire, TakeOlderArchive>) {
    return "";
  } else {
    return std::nullopt;
  }
}

}  // namespace

Answer ReplayGuard::pass(const Ledger& ledger, const Ask& ask, const std::function<Answer()>& carry_out) {
  const auto subject = std::visit([&](const auto& query) { return subject_of(ledger, query); }, ask.query);
  if (!subject) return carry_out();
  Latest& latest = latest_of(*subject);
  const std::size_t order = std::hash<std::string>()(serial::encode(ask.query));
  if (use(*subject, ask.turn)) {
    auto done = attempt(carry_out);
    latest.order = order;
    latest.answer = done.ok() ? std::move(done.value()) : Answer{done.failure()};
  }
  // If the same order was carried out while this call lasted, that will do: all ranks of a job may give one.
  return issued(ask.turn) && latest.order == order ? latest.answer : send_back();
}

bool ReplayGuard::use(const std::string& subject, const Turn& turn) {
  if (!issued(turn) || turn.number <= latest_of(subject).turn) return false;
  latest_of(subject) = {turn.number};
  return true;
}

Answer ReplayGuard::send_back() {
  ++issued_.number;
  return {.again_with = issued_};
}

bool ReplayGuard::issued(const Turn& turn) const {
  return turn.coordinator == issued_.coordinator && turn.number <= issued_.number;
}

ReplayGuard::Latest& ReplayGuard::latest_of(const std::string& subject) {
  return latest_[std::hash<std::string>()(subject) % most_subjects];
}

}  // namespace cairn::commit
