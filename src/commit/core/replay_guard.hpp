// Keeps a late copy of an order from taking effect. An order is first sent back with a turn, and is carried
// out only if none with its subject has had that turn or a later one. So once a call has been answered, no
// copy of it or of any call before it can act, however long a node has held it.
#pragma once

#include "commit/ledger/ledger.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::commit {

class ReplayGuard {
 public:
  /// `coordinator` must differ from term to term.
  explicit ReplayGuard(std::uint64_t coordinator) : issued_{coordinator} {}

  /// Calls `carry_out`, which may throw, unless the query is an order that is out of turn.
  Answer pass(const Ledger& ledger, const Ask& ask, const std::function<Answer()>& carry_out);
  /// These two are for a query that is an order only at times. Whether the turn is good, which it then is no
  /// more.
  bool use(const std::string& subject, const Turn& turn);
  Answer send_back();

 private:
  struct Latest {
    std::uint64_t turn = 0;
    std::size_t order = 0;  ///< A hash.
    Answer answer;
  };

  bool issued(const Turn& turn) const;
  Latest& latest_of(const std::string& subject);

  Turn issued_;
  /// By a hash of the subject. Those that share one only send back more of each other's orders.
  std::map<std::size_t, Latest> latest_;
};

}  // namespace cairn::commit
