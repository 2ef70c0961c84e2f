#include "node/office.hpp"

#include <spdlog/spdlog.h>

#include "commit/timing.hpp"
#include "monitor/log.hpp"
#include "node/founding.hpp"

namespace cairn::node {
namespace {

using namespace protocol;
using client::Lane;
using commit::timing::coordinator_silence;

constexpr Millis recent = 300ms;
constexpr client::Wait probe_wait{300ms, 1s};
constexpr std::uint32_t witnesses = 5;
// Nodes stand in turn, so that one usually has the office before the next tries.
constexpr Millis turn = 50ms;
constexpr std::uint32_t turns = 10;
constexpr Millis handover_wait = 1s;

// For a catalog of the first release, which left the membership to the configuration.
Membership members_for(const std::vector<commit::Group>& groups, const ClusterConfig& config) {
  const std::size_t nodes = groups.size() > 1 ? groups.size() : groups.front().size();
  if (nodes != config.nodes.size()) {
    fail(Errc::invalid, "the catalog is that of a cluster of {} nodes, not {}; restore the configuration",
         nodes, config.nodes.size());
  }
  return membership_of(config.nodes);
}

}  // namespace

Office::Office(Resources& node, catalog::Keeper& keeper, RelayHost& relay, Registry& registry,
               net::Router& router)
    : node_(node), keeper_(keeper), relay_(relay), registry_(registry) {
  router.on_notice<commit::Batch>([this](commit::Batch batch, const std::shared_ptr<net::Peer>& peer) {
    if (const auto held = term()) held->receive(std::move(batch), peer);
  });
  router.on_call<commit::Ask>([this](commit::Ask question, net::Call<commit::Ask> call) {
    ask(std::move(question), std::move(call.reply));
  });
  router.on_call<TakeOver>([this](TakeOver offer, const net::Call<TakeOver>& call) {
    if (!eligible() || !keeper_.status().problem.empty())
      return call.reply(failure(Errc::unavailable, "node {} cannot coordinate", node_.self));
    offered_ = offer.term;
    call.reply(Done{});
  });
  serve_now<FindCoordinator>(router, [this](FindCoordinator) -> std::optional<Announce> {
    const RelayHost::Contact contact = relay_.contact();
    const std::lock_guard lock(mutex_);
    if (claimed_) return Announce{*claimed_, node_.self, !term_};
    return contact.silence < recent ? std::optional(contact.coordinator) : std::nullopt;
  });
}

std::shared_ptr<TermHost> Office::term() const {
  const std::lock_guard lock(mutex_);
  return term_;
}

void Office::disconnected(std::uint64_t peer) {
  if (const auto held = term()) held->disconnected(peer);
}

std::string Office::problem() const {
  if (!registry_.tenure()) return "it has not been added to the cluster; see `cairn add`";
  std::string problem = keeper_.status().problem;
  if (!problem.empty()) return problem;
  const std::lock_guard lock(mutex_);
  return trouble_.empty() ? "there is no coordinator yet" : "there is no coordinator: " + trouble_;
}

void Office::ask(commit::Ask question, Callback<commit::Answer> reply) {
  if (const auto held = term()) return held->ask(std::move(question), std::move(reply));
  const RelayHost::Contact contact = relay_.contact();
  if (std::exchange(question.forwarded, true) || contact.silence > commit::timing::out_of_touch) {
    return reply(failure(Errc::unavailable, "node {} says: {}", node_.self, problem()));
  }
  node_.links().call(contact.coordinator.coordinator, Lane::small, question, {.timeout = 10s},
                     std::move(reply));
}

void Office::hand_over() {
  const Announce held = relay_.contact().coordinator;
  if (held.coordinator != node_.self || !term()) return;
  client::Links& links = node_.links();
  const Instant end = after(handover_wait);
  const auto map = links.map();
  // Downwards, since nodes are usually restarted upwards, and the role should not run ahead of the restarts.
  for (NodeId step = 1; step < map->nodes.size() && Clock::now() < end; ++step) {
    const NodeId node = (node_.self + map->nodes.size() - step) % map->nodes.size();
    if (!map->takes_shards(node) ||
        !links.start(node, Lane::small, TakeOver{held.term}, probe_wait).get().ok())
      continue;
    spdlog::info("handing the coordinator's role to node {}", node);
    // It goes on serving until the other's claim deposes it.
    while (Clock::now() < end && relay_.contact().coordinator.term == held.term)
      std::this_thread::sleep_for(2ms);
    return;
  }
}

void Office::run(const std::stop_token& stop) {
  std::unique_ptr<catalog::Catalog> catalog = keeper_.open();
  while (sleep_for(turn / 2, stop)) {
    const Term offered = offered_.exchange(0);
    if (offered == 0 && relay_.contact().silence < coordinator_silence) continue;
    std::string trouble;
    try {
      const auto vacant = offered == 0 ? find_vacancy(*catalog, stop) : catalog->office(stop);
      if (vacant && eligible() && (offered == 0 || vacant->term == offered))
        hold(*std::exchange(catalog, keeper_.open()), *vacant, stop);
    } catch (...) {
      trouble = current_failure().message;
    }
    std::shared_ptr<TermHost> ended;
    {
      const std::lock_guard lock(mutex_);
      // A node that only lost the race for a term has nothing to resign from.
      if (claimed_ && term_) {
        monitor::log_event(spdlog::level::info, "resign",
                           {{"term", *claimed_}, {"reason", trouble.empty() ? "stopping" : trouble}});
      }
      claimed_.reset();
      ended.swap(term_);
      trouble_ = trouble;
    }
    sleep_for(2 * turn, stop);
  }
}

std::optional<catalog::Office> Office::find_vacancy(catalog::Catalog& catalog, const std::stop_token& stop) {
  client::Links& links = node_.links();
  std::map<NodeId, std::future<Result<std::optional<Announce>>>> probes;
  const auto probe = [&](NodeId node) {
    probes[node] = links.start(node, Lane::small, FindCoordinator{}, probe_wait);
  };
  const Announce known = relay_.contact().coordinator;
  probe(known.coordinator);
  const std::vector<NodeId> present = present_nodes(*links.book().read());
  for (std::size_t i = 0, first = random_u64() % present.size(); i < witnesses; ++i) {
    if (const NodeId node = present[(first + i) % present.size()]; !probes.contains(node)) probe(node);
  }

  auto seen = attempt([&] {
    if (const std::string problem = keeper_.status().problem; !problem.empty())
      raise({Errc::unavailable, problem});
    return catalog.office(stop);
  });
  const std::optional<NodeId> holder = seen.ok() ? seen.value().node : std::nullopt;
  if (holder && *holder < links.size() && seen.value().term != known.term) probe(*holder);

  bool taken = false;
  for (auto& [node, reply] : probes) {
    auto answer = reply.get();
    if (!answer.ok() || !answer.value()) continue;
    const commit::Heed heed =
        commit::heed(*answer.value(), node, seen.ok() ? std::optional(seen.value()) : std::nullopt);
    if (heed == commit::Heed::follow) relay_.follow(*answer.value());
    taken |= heed != commit::Heed::ignore;
  }
  if (taken) return std::nullopt;

  const catalog::Office vacant = seen.value();
  const auto rank = [&](NodeId node) { return std::ranges::lower_bound(present, node) - present.begin(); };
  const std::uint32_t place =
      (rank(node_.self) + present.size() - (holder ? rank(*holder + 1) : 0)) % present.size();
  sleep_for(turn * std::min(place, turns), stop);
  const RelayHost::Contact now = relay_.contact();
  if (now.silence < coordinator_silence || now.coordinator.term > vacant.term) return std::nullopt;
  return vacant;
}

void Office::hold(catalog::Catalog& catalog, const catalog::Office& vacant, const std::stop_token& stop) {
  const bool cold_start = relay_.contact().coordinator.term == 0;
  {
    const std::lock_guard lock(mutex_);
    claimed_ = vacant.term + 1;
  }
  const auto [office, records] = catalog.claim(vacant, stop);
  monitor::log_event(
      spdlog::level::info, "failover",
      {{"term", office.term}, {"previous", monitor::or_null(vacant.node)}, {"records", records.size()}});
  metrics_.count_term();
  commit::Ledger ledger(records);
  const bool founded = ledger.cluster().founded;
  if (!founded) found_catalog(node_, registry_, catalog, office.incarnation, ledger, stop);

  if (ledger.members().empty()) ledger.save(members_for(ledger.groups(), node_.config));
  const Membership members = ledger.members();
  registry_.learn(members, {office.term, 0});
  if (node_.self >= members.size() || members[node_.self].retired())
    fail(Errc::refused, "node {} is not a member of the cluster", node_.self);
  const commit::Settings settings{node_.self,
                                  office.term,
                                  office.incarnation,
                                  vacant.node,
                                  cold_start && founded,
                                  node_.config.lease,
                                  node_.config.replace_after,
                                  random_u64()};
  const auto held = std::make_shared<TermHost>(settings, std::move(ledger), metrics_);
  {
    const std::lock_guard lock(mutex_);
    term_ = held;
  }
  relay_.follow({office.term, node_.self});
  for (const NodeId node : present_nodes(members)) {
    node_.links().channel(node, Lane::small)->notify(net::pack(Announce{office.term, node_.self}));
  }
  held->serve(catalog, stop);
}

}  // namespace cairn::node
