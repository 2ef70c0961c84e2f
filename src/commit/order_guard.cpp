#include "commit/order_guard.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_subjects = 4096;

/// A name that is the same for orders which could undo each other. Nothing if the query is no order.
template <class Question>
std::optional<std::string> subject_of(const Ledger& ledger, const Question& question) {
  using namespace query;
  if constexpr (among<Question, Prune, SetRule>) {
    return question.run;
  } else if constexpr (among<Question, Abort, Mark, Lose>) {
    // A mark goes to the version's heirs too.
    TxnId first = question.txn;
    for (const Record* record = ledger.find(first); record != nullptr && record->base;
         record = ledger.find(first))
      first = record->base->txn;
    return serial::encode(first);
  } else if constexpr (among<Question, SaveGrant, Revoke, Enlist, Retire, TakeOlderArchive>) {
    return "";
  } else {
    return std::nullopt;
  }
}

}  // namespace

Answer OrderGuard::pass(const Ledger& ledger, const Ask& ask, const std::function<Answer()>& carry_out) {
  const auto subject = std::visit([&](const auto& query) { return subject_of(ledger, query); }, ask.query);
  if (!subject) return carry_out();
  const std::hash<std::string> hash;
  Latest& latest = latest_[hash(*subject) % most_subjects];
  const std::size_t order = hash(serial::encode(ask.query));
  if (ask.turn.coordinator == issued_.coordinator && ask.turn.number <= issued_.number) {
    if (ask.turn.number > latest.turn) {
      auto done = attempt(carry_out);
      latest = {ask.turn.number, order, done.ok() ? std::move(done.value()) : Answer{done.failure()}};
    }
    // The same order was carried out while this call lasted, so all ranks of a job can give one at once.
    if (latest.order == order) return latest.answer;
  }
  ++issued_.number;
  return {.again_with = issued_};
}

}  // namespace cairn::commit
