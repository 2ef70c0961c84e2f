// HTTP requests to the members of one catalog, several at a time, over connections that are kept.
#pragma once

#include <list>
#include <optional>

#include "base/result.hpp"
#include "catalog/credentials.hpp"
#include "catalog/etcd_api.hpp"

namespace cairn::catalog {

/// For one thread at a time. Requests make progress only inside `next` and `call`.
class Gateway {
 public:
  struct Answer {
    NodeId node = 0;
    int tag = 0;
    Result<etcd::Json> reply;  ///< Unavailable unless etcd answered with success.
  };

  Gateway(const ClusterConfig& config, const AddressBook& book, NodeId self, CatalogId catalog);
  ~Gateway();
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;

  CatalogId catalog() const { return catalog_; }

  /// Starts a new exchange. Requests still under way run on, which saves their connections, but their
  /// answers are dropped.
  void forget();
  void send(NodeId node, const etcd::Request& request, Millis timeout, int tag);
  /// Whether such a request to the node is under way, forgotten or not.
  bool busy(NodeId node, int tag) const;
  /// Waits for an answer. It may return nothing before `wait` is over.
  std::optional<Answer> next(Millis wait);

  /// An exchange of one request.
  Result<etcd::Json> call(NodeId node, const etcd::Request& request, Millis timeout);

 private:
  struct Transfer;
  struct Curl;
  std::optional<Answer> collect();

  const AddressBook& book_;
  CatalogId catalog_;
  Credentials credentials_;
  std::unique_ptr<Curl> curl_;
  std::list<Transfer> transfers_;
};

}  // namespace cairn::catalog
