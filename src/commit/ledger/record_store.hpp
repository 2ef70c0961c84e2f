// Every attempt's record. Those that have ended for good are kept compressed, since a run may have had any
// number, and are brought back for whoever asks. See journal/creep.md.
#pragma once

#include <deque>
#include <map>

#include "commit/protocol/records.hpp"

namespace cairn::commit {

class RecordStore {
 public:
  /// A record that is swept or aborted stays at that address only until `compress`. Any other stays for good.
  const Record* find(TxnId txn) const;
  /// It brings all back.
  const std::map<TxnId, Record>& all() const;
  bool empty() const { return plain_.empty() && packed_.empty(); }
  void put(const Record& record);
  void erase(TxnId txn);
  /// Compresses some of those that have ended, and that nobody has asked for since the last call.
  void compress();
  std::size_t plain() const { return plain_.size(); }

 private:
  struct Packed {
    TxnId txn;
    std::uint32_t block;
  };
  struct Block {
    std::string bytes;
    std::size_t raw_bytes;
  };

  std::deque<Packed>::const_iterator place_of(TxnId txn) const;
  std::optional<std::uint32_t> block_of(TxnId txn) const;
  void unpack(std::uint32_t block) const;

  mutable std::map<TxnId, Record> plain_;
  mutable std::map<TxnId, bool> ended_;  ///< Those of them that could go, and whether they were asked for.
  std::deque<Packed> packed_;            ///< In order. One that has changed since is not among them.
  std::deque<Block> blocks_;
};

}  // namespace cairn::commit
