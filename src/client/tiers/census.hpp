// What the buffer holds, as the nodes answer at one moment.
#pragma once

#include "client/context/context.hpp"
#include "client/segments/survey.hpp"

namespace cairn::client {

/// The records of the versions whose segments another borrows. Each is asked for once.
class Owners {
 public:
  explicit Owners(Context& context) : context_(context) {}

  void note(const commit::Record& record) { records_[record.txn] = record; }
  /// Throws Lost if the catalog no longer knows the transaction.
  const commit::Record& of(TxnId txn);
  /// Empty instead. A recovery keeps an heir whose base's record was purged.
  const std::optional<commit::Record>& find(TxnId txn);
  bool unpersisted(TxnId txn);

 private:
  Context& context_;
  std::map<TxnId, std::optional<commit::Record>> records_;
};

/// By node, all that it holds or why it did not say. A retired one gives NotFound.
std::vector<Result<std::vector<protocol::Held>>> list_held(Links& links, Wait wait);

/// A segment is in the buffer if nodes that answer hold k of its shards, or a staged copy. Once a node has
/// evicted some of a transaction's shards to make room, the rest are about to go, and do not count.
///
/// The nodes' sums settle the usual cases: everything is there, or far too little. Only the others are
/// surveyed.
class Census {
 public:
  explicit Census(Context& context);

  /// For each version, whether the buffer holds all of it, with what it borrows. The record of a committed
  /// one that it lacks is brought up to date, since the version may have been persisted and evicted since.
  /// Pruned ones are taken out.
  std::vector<bool> buffered(std::vector<commit::Record>& records);
  /// Whether reads of the segments that the transaction wrote all stay in the buffer.
  bool holds_all_of(TxnId txn) { return holds_own(txn, Copies::with_owners); }

 private:
  /// A staged copy stays where it was made, though readers ask whichever node owns its segment now.
  enum class Copies : std::uint8_t { with_owners, anywhere };

  const commit::Record& record_of(TxnId txn);
  protocol::Held held_of(TxnId txn) const;
  bool holds_version(const commit::Record& record);
  bool holds_own(TxnId txn, Copies copies);
  bool survey_own(const commit::Record& record, Copies copies);
  Survey start_survey(Copies copies) const;
  Survey start_survey(Survey::Round round) const;
  void demand_anywhere(const std::vector<Survey::Finding>& findings) const;
  void add_to(Survey& survey, const format::SegmentRef& segment) const;

  Context& context_;
  std::map<TxnId, protocol::Held> sums_;
  std::map<TxnId, std::vector<NodeId>> with_copies_;
  std::vector<bool> answering_;
  bool all_answered_ = true;

  std::mutex mutex_;
  Owners owners_{context_};
  std::map<std::pair<TxnId, Copies>, bool> surveyed_;
};

}  // namespace cairn::client
