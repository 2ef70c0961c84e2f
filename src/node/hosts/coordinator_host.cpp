#include "node/hosts/coordinator_host.hpp"

#include <spdlog/spdlog.h>

#include "commit/protocol/timing.hpp"
#include "monitor/log.hpp"
#include "node/hosts/bootstrap.hpp"
#include "node/identity/neighbours.hpp"
#include "node/shards/inventories.hpp"

namespace cairn::node {
namespace {

using namespace protocol;
using client::Lane;

constexpr Millis search_period = 50ms;
constexpr Millis recent = 300ms;
constexpr Millis probe_wait = 300ms;
constexpr Millis handover_wait = 1s;
// Their heartbeats alone take a fifth of a core.
constexpr std::size_t nodes_per_busy_core = 32;

// For a catalog of the first release, which left the membership to the configuration.
Membership members_for(const std::vector<commit::Group>& groups, const ClusterConfig& config) {
  const std::size_t nodes = groups.size() > 1 ? groups.size() : groups.front().size();
  if (nodes != config.nodes.size()) {
    fail(Errc::invalid, "the catalog is that of a cluster of {} nodes, not {}; restore the configuration",
         nodes, config.nodes.size());
  }
  return membership_of(config);
}

archive::Counter holder_of(const ClusterConfig& config, const catalog::Claim& claim, std::uint64_t founding) {
  const auto first = std::ranges::find(config.nodes, false, &NodeConfig::retired);
  return {.incarnation = claim.incarnation,
          .founding = founding,
          .term = claim.term,
          .holder = config.job ? archive::Holder::job : archive::Holder::site,
          .name = config.job ? config.job->holder : to_string(first->address),
          .note = config.job ? config.job->note : ""};
}

}  // namespace

CoordinatorHost::CoordinatorHost(Resources& node, OwnArchive& archive, catalog::Catalog& catalog,
                                 RelayHost& relay, MapStore& registry, net::Router& router)
    : node_(node),
      archive_(archive),
      catalog_(catalog),
      relay_(relay),
      registry_(registry),
      errands_(node, archive, router),
      old_members_(node.own().folder, node.links(), router) {
  router.on_notice<commit::Batch>([this](commit::Batch batch, const std::shared_ptr<net::Peer>& peer) {
    if (const auto held = term()) held->receive(std::move(batch), peer);
  });
  router.on_call<commit::Ask>([this](commit::Ask question, net::Call<commit::Ask> call) {
    ask(std::move(question), call.peer, std::move(call.reply));
  });
  serve_now<FindCoordinator>(router, [this](FindCoordinator) -> std::optional<Announce> {
    const RelayHost::Contact contact = relay_.contact();
    return contact.silence < patience(silence_among(node_.links().size(), recent), contact.signs)
               ? std::optional(contact.coordinator)
               : std::nullopt;
  });
}

std::shared_ptr<TermHost> CoordinatorHost::term() const {
  const std::lock_guard lock(mutex_);
  return term_;
}

void CoordinatorHost::disconnected(std::uint64_t peer) {
  catalog_.disconnected(peer);
  if (const auto held = term()) held->disconnected(peer);
}

std::string CoordinatorHost::problem() const {
  if (!registry_.tenure()) return "it has not been added to the cluster; see `cairn add`";
  std::string problem = catalog_.status().problem;
  if (const auto held = term(); held && problem.empty()) problem = held->problem();
  if (!problem.empty()) return problem;
  const std::lock_guard lock(mutex_);
  return trouble_.empty() ? "there is no coordinator yet" : "there is no coordinator: " + trouble_;
}

void CoordinatorHost::ask(commit::Ask question, std::uint64_t peer, Callback<commit::Answer> reply) {
  if (const auto held = term()) return held->ask(std::move(question), peer, std::move(reply));
  const RelayHost::Contact contact = relay_.contact();
  if (std::exchange(question.forwarded, true) ||
      contact.silence > patience(commit::timing::out_of_touch_among(node_.links().size()), contact.signs)) {
    return reply(failure(Errc::unavailable, "node {} says: {}", node_.self, problem()));
  }
  std::unique_lock lock(mutex_);
  // A new job's ranks all lack the map, and the coordinator's one thread must not copy it for each.
  if (const auto own = node_.links().map(); own->stamp > question.map) {
    reply = [news = news_(*own, std::exchange(question.map, own->stamp)),
             reply = std::move(reply)](Result<commit::Answer> answer) {
      if (answer.ok()) {
        std::optional<commit::SharedMap>& map = answer.value().map;
        if (auto later = std::exchange(map, news)) {
          commit::ClusterMap both = news.get();
          both.update(std::move(*later).take());
          map = std::move(both);
        }
      }
      reply(std::move(answer));
    };
  }
  const std::size_t nodes = node_.links().size();
  if (!commit::is_from_crowd(question, nodes)) {
    lock.unlock();
    return pass_on(contact.coordinator.coordinator, question, std::move(reply));
  }
  const bool first = crowd_.empty();
  crowd_.add(std::move(question), std::move(reply));
  if (first)
    node_.links().network().schedule(commit::timing::gathering_among(nodes), [this] { pass_on_crowd(); });
}

void CoordinatorHost::pass_on(NodeId coordinator, const commit::Ask& question,
                              Callback<commit::Answer> reply) {
  node_.links().call(
      coordinator, Lane::small, question,
      {.timeout = std::clamp(question.hold, 0ms, commit::timing::longest_hold) + 10s, .patient = true},
      std::move(reply));
}

void CoordinatorHost::pass_on_crowd() {
  std::unique_lock lock(mutex_);
  std::vector<commit::Crowd::Joint> joints = crowd_.take();
  lock.unlock();
  for (commit::Crowd::Joint& joint : joints) {
    const auto to_all = [replies = std::move(joint.replies)](const Result<commit::Answer>& answer) {
      for (const auto& reply : replies) reply(answer);
    };
    // Those that are dropped are answered as unavailable.
    (void)attempt([&] { pass_on(relay_.contact().coordinator.coordinator, joint.ask, to_all); });
  }
}

void CoordinatorHost::hand_over() {
  const Term held = relay_.contact().coordinator.term;
  if (!catalog_.hand_over()) return;
  spdlog::info("handing the coordinator's role to another node");
  // Its replica may be needed to elect the next.
  for (const Instant end = after(handover_wait);
       Clock::now() < end && relay_.contact().coordinator.term == held;)
    std::this_thread::sleep_for(2ms);
}

void CoordinatorHost::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    // It has nothing to look for until its coordinator has been silent for that long.
    const RelayHost::Contact contact = relay_.contact();
    const Millis limit = silence_among(node_.links().size(), commit::timing::coordinator_silence);
    const Millis rest = contact.coordinator.term == 0 ? 0ms : limit - contact.silence;
    const auto claim = catalog_.await_claim(std::max(search_period, rest), stop);
    if (!claim) {
      find_coordinator();
      continue;
    }
    const auto held = attempt([&] { hold(*claim, stop); });
    const std::string reason = held.ok() ? "stopping" : held.failure().message;
    std::shared_ptr<TermHost> ended;
    {
      const std::lock_guard lock(mutex_);
      ended.swap(term_);
      trouble_ = reason;
    }
    monitor::log_event(spdlog::level::info, "resign", {{"term", claim->term}, {"reason", reason}});
    catalog_.resign(reason);
  }
}

// A coordinator announces itself once. This is for a node that missed that.
void CoordinatorHost::find_coordinator() {
  const RelayHost::Contact contact = relay_.contact();
  const auto leader = catalog_.status().leader;
  const Millis limit = silence_among(node_.links().size(), commit::timing::coordinator_silence);
  if (contact.coordinator.term != 0 &&
      contact.silence <
          (leader == contact.coordinator.coordinator ? patience(limit, contact.signs) : limit)) {
    const std::lock_guard lock(mutex_);
    return trouble_.clear();
  }
  client::Links& links = node_.links();
  if (!leader && !has_turn(links.size(), search_period)) return;
  links.call(leader && *leader < links.size() ? *leader : links.any_node(), Lane::small, FindCoordinator{},
             {patience(probe_wait, {own_lag()}), 1s, true}, [this](Result<std::optional<Announce>> answer) {
               if (answer.ok() && answer.value()) relay_.follow(*answer.value());
             });
}

void CoordinatorHost::hold(const catalog::Claim& claim, const std::stop_token& stop) {
  const bool cold_start = !claim.stayed_up || !relay_.contact().was_served;
  commit::Ledger ledger = [&] {
    catalog::Records records = catalog_.load(stop);
    monitor::log_event(spdlog::level::info, "failover",
                       {{"term", claim.term},
                        {"previous", monitor::or_null(claim.predecessor)},
                        {"records", records.size()}});
    metrics_.count_term();
    old_members_.run(records, catalog_, [this] { return gather_testimonies(node_.links()); }, stop);
    return commit::Ledger(records);
  }();
  const bool founded = ledger.cluster().founded;
  if (!founded) found_catalog(node_, archive_, registry_, catalog_, claim.incarnation, ledger, stop);

  if (ledger.members().empty()) ledger.save(members_for(ledger.groups(), node_.config));
  const Membership members = ledger.members();
  registry_.learn(members, {claim.term, 0});
  if (node_.self >= members.size() || members[node_.self].retired())
    fail(Errc::refused, "node {} is not a member of the cluster", node_.self);
  const commit::Settings settings{
      .self = node_.self,
      .term = claim.term,
      .incarnation = claim.incarnation,
      .predecessor = claim.predecessor,
      .cold_start = cold_start && founded,
      .lease = node_.config.lease,
      .replace_after = node_.config.replace_after,
      .seed = random_u64(),
      .versions_ahead = node_.config.versions_ahead,
      .of_job = node_.config.job.has_value(),
      .short_of_cores = active_nodes(members).size() >= nodes_per_busy_core * usable_cores(),
      .holder = holder_of(node_.config, claim, ledger.cluster().founding),
      .doubt = claim.doubt,
      .vacancy = cold_start ? 0ms : relay_.contact().silence};
  const auto held = std::make_shared<TermHost>(settings, std::move(ledger), node_.links(), metrics_);
  {
    const std::lock_guard lock(mutex_);
    term_ = held;
  }
  relay_.follow({claim.term, node_.self});
  for (const NodeId node : present_nodes(members)) {
    node_.links().channel(node, Lane::small)->notify(net::pack(Announce{claim.term, node_.self}));
    if (cold_start) continue;
    // Those that have died with its predecessor would hold the term up for seconds.
    node_.links().call(node, Lane::small, FindCoordinator{}, {longest_patience, longest_patience},
                       [term = std::weak_ptr(held), node](const auto& answer) {
                         if (const auto host = answer.ok() ? nullptr : term.lock()) host->excuse(node);
                       });
  }
  held->serve(catalog_, stop);
  catalog_.require_term();  // A hand-over may be done before the next tick, and is then the true reason.
}

}  // namespace cairn::node
