#include "node/office.hpp"

#include <spdlog/spdlog.h>

#include "commit/timing.hpp"
#include "node/recovery.hpp"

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

}  // namespace

Office::Office(Resources& node, catalog::Keeper& keeper, RelayHost& relay, net::Router& router)
    : node_(node), keeper_(keeper), relay_(relay) {
  router.on_notice<commit::Batch>([this](commit::Batch batch, const std::shared_ptr<net::Peer>& peer) {
    if (const auto held = term()) held->receive(std::move(batch), peer);
  });
  router.on_call<commit::Ask>([this](commit::Ask question, net::Call<commit::Ask> call) {
    ask(std::move(question), std::move(call.reply));
  });
  serve_now<FindCoordinator>(router, [this](FindCoordinator) -> std::optional<Announce> {
    const RelayHost::Contact contact = relay_.contact();
    const std::lock_guard lock(mutex_);
    if (claimed_) return Announce{*claimed_, node_.self};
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

void Office::run(const std::stop_token& stop) {
  std::unique_ptr<catalog::Catalog> catalog = keeper_.open();
  while (sleep_for(turn / 2, stop)) {
    if (relay_.contact().silence < coordinator_silence) continue;
    std::string trouble;
    try {
      if (const auto vacant = find_vacancy(*catalog, stop))
        hold(*std::exchange(catalog, keeper_.open()), *vacant, stop);
    } catch (...) {
      trouble = current_failure().message;
    }
    std::shared_ptr<TermHost> ended;
    {
      const std::lock_guard lock(mutex_);
      if (claimed_)
        spdlog::info("not coordinator in term {:x}: {}", *claimed_, trouble.empty() ? "stopping" : trouble);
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
  for (std::uint32_t i = 1, first = random_u64(); i <= std::min(witnesses, links.size()); ++i) {
    if (const NodeId node = (std::uint64_t{first} + i) % links.size(); !probes.contains(node)) probe(node);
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
    const Announce& found = *answer.value();
    // A node that is only about to claim a term may yet lose it, so its own word needs the catalog's.
    const bool settled =
        found.coordinator != node || (seen.ok() && found.term == seen.value().term && holder == node);
    if (!settled || (seen.ok() && found.term < seen.value().term)) continue;
    relay_.follow(found);
    taken = true;
  }
  if (taken) return std::nullopt;

  const catalog::Office vacant = seen.value();
  const std::uint32_t place =
      (node_.self + links.size() - (holder.value_or(links.size() - 1) + 1) % links.size()) % links.size();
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
  spdlog::info("coordinator in term {:x}, with {} records", office.term, records.size());
  commit::Ledger ledger(records);
  const bool founded = ledger.cluster().founded;
  if (!founded) found_catalog(node_, catalog, office.incarnation, ledger, stop);

  const std::uint32_t nodes = node_.links().size();
  const std::vector<commit::Group> expected = commit::first_groups(nodes);
  if (ledger.groups().size() != expected.size() ||
      ledger.groups().front().size() != expected.front().size()) {
    fail(Errc::invalid,
         "the catalog is that of a cluster that does not have {} nodes; restore the configuration", nodes);
  }
  const commit::Settings settings{nodes,
                                  node_.self,
                                  office.term,
                                  office.incarnation,
                                  vacant.node,
                                  cold_start && founded,
                                  node_.config.lease,
                                  node_.config.replace_after,
                                  random_u64()};
  const auto held = std::make_shared<TermHost>(settings, std::move(ledger));
  {
    const std::lock_guard lock(mutex_);
    term_ = held;
  }
  relay_.follow({office.term, node_.self});
  for (NodeId node = 0; node < nodes; ++node) {
    node_.links().channel(node, Lane::small)->notify(net::pack(Announce{office.term, node_.self}));
  }
  held->serve(catalog, stop);
}

}  // namespace cairn::node
