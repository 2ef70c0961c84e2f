#include "node/auth/authorizer.hpp"

#include <spdlog/spdlog.h>

#include "base/text.hpp"
#include "client/cluster/credential_protocol.hpp"
#include "client/cluster/protocol.hpp"
#include "net/certificates.hpp"
#include "node/auth/required_access.hpp"

namespace cairn::node {
namespace {

using namespace protocol;
using commit::Access;
using commit::Grant;

// Less than `cairn status` waits, or it would call this node silent.
constexpr Millis status_wait = 1500ms;

Status unchecked(Errc code) {
  return {code,
          "the node runs, but no catalog answers to vouch for this credential; the owner's, in the cluster's "
          "own client.toml or cluster.toml, needs none"};
}

template <class Message, class Change>
void amend(net::Incoming& in, const Change& change) {
  auto message = net::parse<Message>(in);
  change(message);
  in.head = serial::encode(message);
}

/// One who has revoked their own credential must learn whether the archive has that.
bool asks_if_logged(const net::Incoming& in) {
  if (in.type != commit::Ask::type) return false;
  auto ask = attempt([&] { return net::parse<commit::Ask>(in); });
  return ask.ok() && std::holds_alternative<commit::query::Logged>(ask.value().query);
}

/// Inside the cluster, an issued credential's parties go by IDs that are mixed with a number which no client
/// knows. So whatever ID a client gives, it cannot name a party of another credential.
commit::PartyId party_mask(const std::string& cluster_secret, CredentialId id) {
  const std::string bytes = hmac_sha256(cluster_secret, "cairn parties " + serial::encode(id));
  commit::PartyId mask = 0;
  std::memcpy(&mask, bytes.data(), sizeof mask);
  return mask;
}

/// Gives a writer its verdicts under the IDs that it knows.
class MaskedPeer final : public net::Peer {
 public:
  MaskedPeer(std::shared_ptr<net::Peer> peer, commit::PartyId mask) : peer_(std::move(peer)), mask_(mask) {}

  std::uint64_t id() const override { return peer_->id(); }
  CredentialId credential() const override { return peer_->credential(); }
  Owner client() const override { return peer_->client(); }
  Instant process_heard() const override { return peer_->process_heard(); }
  Signs signs(Millis silence) override { return peer_->signs(silence); }
  void resume(std::function<void()> work) override { peer_->resume(std::move(work)); }
  void notify(net::Outgoing notice) override {
    auto verdict = serial::decode<commit::VerdictNotice>(notice.head);
    verdict.party ^= mask_;
    peer_->notify(net::pack(verdict));
  }

 private:
  const std::shared_ptr<net::Peer> peer_;
  const commit::PartyId mask_;
};

}  // namespace

Authorizer::Authorizer(Resources& node, net::Router& router)
    : node_(node), listings_(node.memory.listings, router) {
  serve_on<IssueCredential>(issuing_, router, [this](const IssueCredential& request) {
    const Grant& grant = request.grant;
    node_.session.ask(commit::query::SaveGrant{grant, request.by}, {5s, node_.stop()});
    spdlog::info("{} issued credential {}, to {}", quote(grant.issuer), quote(grant.name),
                 name_of(grant.access));
    return issue_credential(node_.config.secret, grant.id);
  });
  serve_now<NoteRevoked>(router, [this](NoteRevoked request) {
    for (Grant& grant : request.grants) {
      spdlog::info("credential {} is revoked", quote(grant.name));
      grant.revoked = true;
      vouchers_.note(std::move(grant), Clock::now());
    }
    return Done{};
  });
  serve_now<GetAuthority>(
      router, [text = net::node_certificate(node.config.secret, node.own().address.host).authority](
                  GetAuthority) { return text; });
}

void Authorizer::receive(const std::shared_ptr<net::Peer>& peer, net::Incoming in, net::Respond respond) {
  if (peer->credential() == CredentialId::node) return listings_.route(peer, std::move(in), respond);
  consider({peer, std::move(in), std::move(respond)});
}

void Authorizer::consider(Arrival arrival) {
  try {
    const RequiredAccess demand = demand_of(arrival.in.type);
    const auto grant = vouchers_.grant(arrival.peer->credential());
    if (!grant) return park(std::move(arrival), {});
    if (demand.confirmed) grant->demand_confirmed();
    grant->demand(demand.access);
    const TxnId txn = demand.txn != nullptr ? demand.txn(arrival.in) : TxnId::none;
    if (demand.txn != nullptr && !grant->all_runs()) {
      const auto run = vouchers_.run_of(txn);
      if (!run && !std::exchange(arrival.asked_for_run, true)) return park(std::move(arrival), {txn});
      if (!run) fail(Errc::not_found, "the catalog does not know that version");
      grant->demand_unnamed(demand.access, *run);
    }
    confine(arrival, grant);
  } catch (...) {
    const Status why = current_failure();
    if (why.code != Errc::refused || !asks_if_logged(arrival.in)) return turn_away(arrival, why);
    amend<commit::Ask>(arrival.in, [&](commit::Ask& ask) { ask.caller = arrival.peer->credential(); });
  }
  listings_.route(arrival.peer, std::move(arrival.in), arrival.respond);
}

void Authorizer::park(Arrival arrival, std::vector<TxnId> txns) {
  const auto parked = std::make_shared<Arrival>(std::move(arrival));
  const auto end_wait = [this, parked, ended = std::make_shared<std::atomic<bool>>()](const Status& fetched) {
    if (ended->exchange(true)) return;
    parked->peer->resume([=, this] {
      if (fetched.ok()) return consider(std::move(*parked));
      // The catalog that would vouch for the caller is the one to be recovered.
      turn_away(*parked, parked->in.type == Recover::type ? unchecked(Errc::refused) : fetched);
    });
  };
  if (parked->in.type == GetStatus::type)
    node_.session.network.schedule(status_wait, [end_wait] { end_wait(unchecked(Errc::unavailable)); });
  vouchers_.fetch(parked->peer->credential(), std::move(txns), end_wait);
}

void Authorizer::confine(Arrival& arrival, const std::shared_ptr<const Grant>& grant) {
  net::Incoming& in = arrival.in;
  if (in.type == commit::Ask::type) {
    amend<commit::Ask>(in, [&](commit::Ask& ask) { ask.caller = grant->id; });
  } else if (in.type == IssueCredential::type) {
    amend<IssueCredential>(in, [&](IssueCredential& request) {
      request.grant.issuer = grant->name;
      request.grant.issuer_id = grant->id;
      request.grant.nodes_key = node_key(node_.config.secret).public_half();
    });
  } else if (grant->id == CredentialId::owner) {
    return;
  } else if (in.type == commit::ReportNotice::type) {
    const commit::PartyId mask = party_mask(node_.config.secret, grant->id);
    amend<commit::ReportNotice>(in, [&](commit::ReportNotice& notice) {
      grant->demand(Access::write, notice.report.run);
      notice.report.party ^= mask;
      notice.report.caller = grant->id;
    });
    arrival.peer = std::make_shared<MaskedPeer>(arrival.peer, mask);
  } else if (in.type == PutKeys::type) {
    amend<PutKeys>(in, [&](PutKeys& keys) { keys.party ^= party_mask(node_.config.secret, grant->id); });
  } else if (in.type == ListHeld::type && !grant->all_runs()) {
    arrival.respond = filter_held(grant, std::move(arrival.respond));
  }
}

net::Respond Authorizer::filter_held(std::shared_ptr<const Grant> grant, net::Respond respond) {
  return [this, grant = std::move(grant), respond = std::move(respond)](Result<net::Outgoing> reply) {
    if (!reply.ok()) return respond(std::move(reply));
    auto page = serial::decode<HeldPage>(reply.value().head);
    std::vector<TxnId> unknown;
    for (const Held& held : page.held) {
      if (!vouchers_.run_of(held.txn)) unknown.push_back(held.txn);
    }
    auto finish = [=, this, page = std::move(page)](const Status& fetched) mutable {
      if (!fetched.ok()) return respond(fetched);
      std::erase_if(page.held, [&](const Held& held) {
        const auto run = vouchers_.run_of(held.txn);
        return !run || !grant->allows(Access::read, *run);
      });
      respond(net::Outgoing{ListHeld::type, serial::encode(page)});
    };
    unknown.empty() ? finish({}) : vouchers_.fetch(grant->id, std::move(unknown), std::move(finish));
  };
}

// A report has no reply, so a refusal goes back as its verdict.
void Authorizer::turn_away(const Arrival& arrival, const Status& why) const {
  arrival.respond(why);
  if (arrival.in.type != commit::ReportNotice::type) return;
  auto parsed = attempt([&] { return net::parse<commit::ReportNotice>(arrival.in).report; });
  if (!parsed.ok()) return;
  const commit::Report& report = parsed.value();
  commit::VerdictNotice notice{.party = report.party, .lease = node_.config.lease, .problem = why.message};
  if (why.code == Errc::refused) {
    notice.in_touch = true;
    notice.verdict = {report.writing ? report.writing->txn : TxnId::none, State::aborted, why};
    // An earlier copy of its receipt may have got through.
    if (report.writing && report.writing->finished())
      notice.verdict = {report.writing->txn, State::lost, {Errc::outcome_unknown, why.message}};
  }
  arrival.peer->notify(net::pack(notice));
}

void Authorizer::authenticate(std::string_view secret, const Callback<Grant>& done) {
  const Credential shown = Credential::parse(secret);
  if (!same_secret(shown.key, credential_key(node_.config.secret, shown.id)))
    return done(Status{Errc::refused, "that is not a credential of this cluster"});
  const auto answer = [this, id = shown.id, done](const Status& fetched) {
    done(attempt([&] {
      const auto grant = vouchers_.grant(id);
      if (!grant) raise({Errc::unavailable, fetched.message});
      return *grant;
    }));
  };
  auto known = attempt([&] { return vouchers_.grant(shown.id); });
  known.ok() && !known.value() ? vouchers_.fetch(shown.id, {}, answer) : answer({});
}

}  // namespace cairn::node
