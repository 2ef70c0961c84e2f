// Checks each message against its sender's credential before any duty sees it, and issues credentials.
#pragma once

#include "node/auth/grant_cache.hpp"
#include "node/auth/listing_limiter.hpp"

namespace cairn::node {

/// Safe on many threads.
class Authorizer {
 public:
  Authorizer(Resources& node, net::Router& router);

  /// For ServerHooks::admit. Throws Refused for a credential that is known not to be valid.
  void admit(CredentialId id) { vouchers_.grant(id); }
  bool has_ended(CredentialId id) {
    return attempt([&] { admit(id); }).code() == Errc::refused;
  }
  /// For ServerHooks::on_message. What passes goes to the router.
  void receive(const std::shared_ptr<net::Peer>& peer, net::Incoming in, net::Respond respond);
  /// For callers that show the `secret` of a client's file itself. Fails with Refused or Unavailable.
  void authenticate(std::string_view secret, const Callback<commit::Grant>& done);
  void stop() { issuing_.stop(); }

 private:
  struct Arrival {
    std::shared_ptr<net::Peer> peer;
    net::Incoming in;
    net::Respond respond;
    bool asked_for_run = false;
  };

  void consider(Arrival arrival);
  /// Considers it again when the coordinator has answered.
  void park(Arrival arrival, std::vector<TxnId> txns);
  /// Keeps a message that has passed within what the grant allows.
  void confine(Arrival& arrival, const std::shared_ptr<const commit::Grant>& grant);
  net::Respond filter_held(std::shared_ptr<const commit::Grant> grant, net::Respond respond);
  void turn_away(const Arrival& arrival, const Status& why) const;

  Resources& node_;
  ListingLimiter listings_;
  GrantCache vouchers_{node_};
  Pool issuing_{1};
};

}  // namespace cairn::node
