// The oracle's checks of what a drain rule skips.
#include "sim/world.hpp"

namespace cairn::sim {

using commit::Record;

void Oracle::uploading(TxnId txn) {
  Book& book = books_[current_];
  // An earlier catalog's node may go on for a while.
  if (incarnation_of(txn) != current_ || !book.records.contains(txn)) return;
  const Record& record = book.records.at(txn);
  demand(!record.skipped() && !record.may_be_skipped(), "{} is uploaded while a rule may skip it",
         name_of(record));
  book.begun.insert(txn);
}

void Oracle::awaited(Incarnation incarnation, TxnId txn) {
  ++world_.counts["versions awaited"];
  books_[incarnation].awaited.emplace(txn, books_[incarnation].first_rules);
}

bool Oracle::is_superseded(const Book& book, const Record& record) {
  return std::ranges::any_of(book.records, [&](const auto& entry) {
    const Record& other = entry.second;
    return other.run == record.run && other.readable() && !other.unfit && other.version > record.version;
  });
}

void Oracle::take_skip(Book& book, const Record& record) {
  ++world_.counts[record.is_aside() ? "versions skipped after being aside" : "versions skipped at once"];
  demand(record.state == State::committed && !book.begun.contains(record.txn),
         "{} is skipped after its upload has begun", name_of(record));
  // Its owner deletes it, or a recovery gives it up.
  const Record* base =
      record.base && book.records.contains(record.base->txn) ? &book.records.at(record.base->txn) : nullptr;
  if (record.is_aside() && (book.removing.contains(record.run) || !exists(record) ||
                            (base != nullptr && (base->state == State::lost || !exists(*base)))))
    return;
  const commit::Rule& rule = book.rules[record.run];
  demand(rule.drain.has_value(), "P4: {} is skipped with no rule", name_of(record));
  const auto is_multiple = [&](std::uint64_t unit) {
    return unit > 0 && record.step.value_or(record.version) % static_cast<std::int64_t>(unit) == 0;
  };
  const auto awaited = book.awaited.find(record.txn);
  demand(!record.pinned && !is_multiple(rule.drain->every) &&
             !(rule.keep && is_multiple(rule.keep->keep_every)) &&
             (awaited == book.awaited.end() || awaited->second < book.first_rules),
         "P4: {} is skipped, though it is wanted", name_of(record));
  demand(is_superseded(book, record) && restart_point(book, record.run) != record.txn,
         "P4: {} is skipped, though nothing supersedes it", name_of(record));
  for (const auto& [txn, other] : book.records) {
    const bool lives = other.state == State::open || other.readable();
    demand(!lives || !other.base || other.base->txn != record.txn, "P4: {} is skipped under its heir {}",
           name_of(record), other.version);
  }
}

}  // namespace cairn::sim
