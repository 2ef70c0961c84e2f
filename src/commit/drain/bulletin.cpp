#include "commit/drain/bulletin.hpp"

#include "commit/protocol/timing.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_announced = 32;
constexpr std::size_t most_runs = 256;  ///< Each has its newest announced besides.
constexpr std::size_t most_marked = 256;

bool adds_to(const LogPayload& news, const LogPayload& old) {
  const auto is_new = [&](const Record& record) { return std::ranges::count(old.places, record) == 0; };
  return std::ranges::any_of(news.places, is_new) || !std::ranges::includes(old.fences, news.fences);
}

}  // namespace

LogPayload Bulletin::compose() const {
  const Ledger& ledger = state_.ledger;
  LogPayload news{ledger.cluster().founding};
  std::set<TxnId> txns;
  for (const auto& [run, own] : ledger.unpersisted_by_run() | std::views::take(most_runs))
    txns.insert(own.rbegin()->second);
  for (const auto& [order, txn] :
       ledger.unpersisted() | std::views::reverse | std::views::take(most_announced))
    txns.insert(txn);
  const auto is_marked = [&](TxnId txn) { return ledger.at(txn).revision > 1; };
  for (const TxnId txn : ledger.unpersisted() | std::views::reverse | std::views::values |
                             std::views::filter(is_marked) | std::views::take(most_marked))
    txns.insert(txn);
  for (const TxnId txn : txns) news.places.emplace_back(ledger.at(txn)).attributes.clear();
  for (const Fence& fence : ledger.unlogged_fences() | std::views::take(most_fences)) {
    news.fences.insert(fence);
    news.owners[fence.first] = ledger.run(fence.first).record.owner;
    news.ousted[fence.first] = ledger.run(fence.first).record.ousted;
  }
  return news;
}

std::size_t Bulletin::unwritten_marks(const std::string& run) const {
  return std::ranges::count_if(compose().places, [&](const Record& record) {
    return record.run == run && record.revision > 1 && std::ranges::count(written_, record) == 0;
  });
}

void Bulletin::advance() {
  if (task_ && task_->result()) {
    if (!task_->result()->status.ok()) {
      sent_ = {};
      looked_at_ = {};
      retry_at_ = state_.now + timing::task_retry;
      // It has its own turn, so that it takes no node's from a task that is being retried.
      sender_ = (task_->node() + 1) % state_.roster.size();
    } else {
      written_ = sent_.places;
    }
    task_.reset();
  }
  const Ledger& ledger = state_.ledger;
  const std::uint64_t log_end = ledger.cluster().log_position;
  const decltype(looked_at_) counts{number_of(ledger.last_commit()), ledger.revisions(),
                                    ledger.unlogged_fences().size(), log_end};
  if (task_ || state_.now < retry_at_ || counts == looked_at_) return;
  if (LogPayload news = compose(); adds_to(news, sent_)) {
    task_ = state_.tasks.start(BulletinTask{state_.settings.incarnation, log_end, news}, sender_);
    if (!task_) return;
    sent_ = std::move(news);
  }
  looked_at_ = counts;
}

}  // namespace cairn::commit
