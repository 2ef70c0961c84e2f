#include "node/auth/listing_limiter.hpp"

#include "commit/ledger/lookups.hpp"

namespace cairn::node {
namespace {

/// A page is in memory as records, and then also as bytes.
constexpr std::size_t listing_bytes = 2 * commit::listing_page_bytes;
/// Its asker gives up soon after this, so the answer would be wasted.
constexpr Millis longest_wait = 3s;

bool has_long_answer(const commit::Query& query) {
  // Every node asks this at its start. In one line with the listings, 1,000 would all be answered too late.
  if (const auto* health = std::get_if<commit::query::Health>(&query))
    return health->lists.runs > 0 || health->lists.timeline > 0 || health->losses;
  return std::visit(
      []<class Question>(const Question&) {
        using namespace commit::query;
        return commit::among<Question, Versions, Runs, Unpersisted, Grants, PlanPrune, Deeds>;
      },
      query);
}

}  // namespace

Budget* ListingLimiter::budget_for(const net::Peer& peer, const net::Incoming& in) {
  if (in.type != commit::Ask::type) return nullptr;
  auto ask = attempt([&] { return net::parse<commit::Ask>(in); });
  if (!ask.ok() || !has_long_answer(ask.value().query)) return nullptr;
  if (peer.credential() != CredentialId::node) return &clients_;
  return ask.value().forwarded ? &forwarded_ : nullptr;
}

void ListingLimiter::route(const std::shared_ptr<net::Peer>& peer, net::Incoming in,
                           const net::Respond& respond) {
  const auto pass = [this, peer](net::Incoming message, const net::Respond& reply) {
    const auto routed = attempt([&] { router_.route(peer, std::move(message), reply); });
    if (!routed.ok()) reply(routed.failure());
  };
  Budget* budget = budget_for(*peer, in);
  if (budget == nullptr) return pass(std::move(in), respond);
  const auto granted = [=, in = std::move(in), due = after(longest_wait)](const Budget::Share& share) {
    peer->resume([=] {
      if (Clock::now() >= due) return respond(Status{Errc::unavailable, "too many listings are under way"});
      pass(in, [respond, share](Result<net::Outgoing> reply) {
        if (reply.ok()) reply.value().share = share;
        respond(std::move(reply));
      });
    });
  };
  budget->acquire(listing_bytes, granted, peer->client());
}

}  // namespace cairn::node
