// What the buffer holds, as the nodes answer at one moment.
#pragma once

#include "client/context.hpp"
#include "client/protocol.hpp"

namespace cairn::client {

/// The records of the versions whose segments another borrows. Each is asked for once.
class Owners {
 public:
  explicit Owners(Context& context) : context_(context) {}

  void note(const commit::Record& record) { records_[record.txn] = record; }
  /// Throws Lost if the catalog no longer knows the transaction.
  const commit::Record& of(TxnId txn);

 private:
  Context& context_;
  std::map<TxnId, commit::Record> records_;
};

class Census {
 public:
  explicit Census(Context& context);

  /// Whether the buffer holds all of the version, with what it borrows.
  bool buffered(const commit::Record& record);
  /// Whether it holds all the segments that the transaction wrote.
  bool holds_all_of(TxnId txn);

 private:
  Context& context_;
  Owners owners_{context_};
  std::map<TxnId, protocol::Held> sums_;
  bool all_answered_ = true;
};

}  // namespace cairn::client
