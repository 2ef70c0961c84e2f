// Talks to one catalog as a whole: gets an answer from any member, and waits for enough of their disks.
#pragma once

#include <functional>
#include <stop_token>

#include "catalog/bulletin.hpp"
#include "catalog/gateway.hpp"

namespace cairn::catalog {

/// For one thread at a time. Methods throw Unavailable after a couple of seconds or on `stop`, and Refused
/// once another catalog has replaced this one.
class Quorum {
 public:
  Quorum(const ClusterConfig& config, const AddressBook& book, NodeId self, CatalogId catalog,
         Bulletin& bulletin);

  CatalogId catalog() const { return gateway_.catalog(); }

  /// Sends a linearizable request to one member, and to another whenever `usual` passes with no answer.
  /// So it may be carried out more than once, also later. An answer below the floor is not accepted.
  etcd::Json ask(const etcd::Request& request, Millis usual, const std::stop_token& stop);
  /// Returns when a record is guarded, and makes its revision the floor. `reply` is from the last `ask`, of a
  /// transaction that shows the record. Another member has it if `shows_record`, which may throw, accepts its
  /// copy of `key`.
  void guard(const etcd::Json& reply, std::string_view key,
             const std::function<bool(const etcd::Json& range)>& shows_record, const std::stop_token& stop);

 private:
  Knowledge knowledge() const;
  std::vector<NodeId> nodes_of(const std::vector<Seat>& seats) const;

  const AddressBook& book_;
  Bulletin& bulletin_;
  Gateway gateway_;
  NodeId favourite_;  ///< The last to answer.
  Roster settled_;    ///< As known before the requests now under way were sent.
};

}  // namespace cairn::catalog
