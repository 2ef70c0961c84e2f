#include "catalog/keeper.hpp"

#include <spdlog/spdlog.h>

#include <array>
#include <future>
#include <thread>

#include "catalog/guarded_catalog.hpp"
#include "catalog/survey.hpp"
#include "catalog/warden.hpp"

namespace cairn::catalog {
namespace {

// Rounds are quick for a while after any change, since each step of a rejoin takes one or two.
constexpr Millis quick_round = 20ms;
constexpr Millis quick_for = 2s;
constexpr Millis member_round = 100ms;
constexpr Millis other_round = 300ms;

/// How often all nodes, or the archive, are asked when there is a reason to.
constexpr Millis inquiry_period = 1s;

/// Asks the archive whether it awaits its first cluster, without holding up the rounds.
class FoundingPermit {
 public:
  explicit FoundingPermit(std::function<bool()> may_found) : may_found_(std::move(may_found)) {}

  /// True once for each fresh yes.
  bool granted() {
    if (!answer_.valid()) {
      if (Clock::now() < asked_ + inquiry_period) return false;
      asked_ = Clock::now();
      answer_ = std::async(std::launch::async, [this] { return attempt(may_found_); });
    }
    if (answer_.wait_for(5ms) != std::future_status::ready) return false;
    auto answer = answer_.get();
    trouble_ = answer.ok() ? "" : answer.failure().message;
    denied_ = answer.ok() && !answer.value();
    return answer.ok() && answer.value();
  }
  bool denied() const { return denied_; }
  const std::string& trouble() const { return trouble_; }

 private:
  std::function<bool()> may_found_;
  Instant asked_;
  bool denied_ = false;
  std::string trouble_;
  std::future<Result<bool>> answer_;
};

}  // namespace

struct Keeper::Impl {
  Impl(ClusterConfig cluster, const AddressBook& addresses, NodeId node, net::Network& network,
       net::Router& router, std::function<bool()> may_found)
      : config(std::move(cluster)),
        book(addresses),
        self(node),
        warden(config, book, self),
        survey(book, self, network, router),
        permit(std::move(may_found)) {
    survey.publish(warden.report());
    bulletin.post(warden.report().knows);
    status = {.incarnation = warden.report().knows.roster.incarnation, .problem = "the node is starting"};
  }

  void run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      try {
        round();
      } catch (const std::exception& error) {
        spdlog::warn("catalog: {}", error.what());
      }
      const Millis idle = warden.report().running != 0 ? member_round : other_round;
      std::unique_lock lock(mutex);
      changed.wait_for(lock, stop, Clock::now() < quick_until ? quick_round : idle, [] { return false; });
    }
    adopt(warden.report().knows);
    if (warden.leader() != nullptr && next_leader)
      warden.leader()->apply({SeatChange::Kind::hand_lead, *next_leader}, view.roster());
    warden.close();
  }

  void round() {
    const Report before = warden.report();
    warden.watch(view);
    survey.publish(warden.report());
    view = survey.ask(nodes_to_ask());
    adopt(learn(view));
    if (auto plan = founding()) {
      spdlog::info("catalog: founding incarnation {} on {} nodes", plan->incarnation, plan->seats.size());
      adopt({.roster = std::move(*plan)});
    }
    warden.act(view);
    publish();
    announce();
    if (warden.report().knows.roster != before.knows.roster || warden.report().running != before.running)
      quick_until = after(quick_for);
    if (const auto next = heir(view)) next_leader = next;
    if (Member* leader = warden.leader()) change_seats(*leader);
  }

  void adopt(Knowledge knows) {
    bulletin.post(std::move(knows));
    warden.know(bulletin.read());
    publish();
  }

  void publish() {
    survey.publish(warden.report());
    view.reports[self] = warden.report();
  }

  std::set<NodeId> nodes_to_ask() {
    const bool in_need =
        !health.problem.empty() || refounding != 0 || (warden.leader() != nullptr && !health.full_strength);
    const bool all = in_need && Clock::now() >= next_census;
    if (all || !in_need) next_census = after(inquiry_period);
    std::set<NodeId> nodes = usual_nodes(view);
    if (all) std::ranges::copy(view.present(), std::inserter(nodes, nodes.end()));
    for (const Seat& seat : warden.report().knows.roster.seats) nodes.insert(seat.node);
    return nodes;
  }

  std::optional<Roster> founding() {
    const Roster& roster = view.roster();
    const bool vacant = !roster.exists() || founding_failed(view);
    if (const Incarnation wanted = refounding; wanted > roster.incarnation) {
      return view.all_asked() ? plan_founding(view, wanted, random_u64()) : std::nullopt;
    }
    // The other nodes ask the archive only to explain a wait that goes on.
    const bool to_found = should_found(view);
    if (vacant && (to_found || Clock::now() > started + inquiry_period) && permit.granted() && to_found)
      return plan_founding(view, 1, random_u64());
    return std::nullopt;
  }

  void change_seats(Member& leader) {
    const auto change = decide_seats(view, config.replace_after);
    if (!change) return;
    constexpr std::array verbs{"adding", "promoting", "removing", "handing the lead to"};
    spdlog::info("catalog: {} the member on node {}", verbs.at(static_cast<std::size_t>(change->kind)),
                 change->seat.node);
    leader.apply(*change, view.roster());
    quick_until = after(quick_for);
  }

  void announce() {
    health = assess(view, permit.denied());
    const Report& own = view.own();
    const Seat* seat = view.roster().find(own.running);
    KeeperStatus now{view.roster().incarnation,
                     seat != nullptr && seat->voter,
                     health.full_strength,
                     health.problem,
                     health.needs_recovery,
                     settled_seats(view),
                     witnesses(view)};
    const std::string& cause = view.roster().exists() ? warden.trouble() : permit.trouble();
    if (!now.problem.empty() && !cause.empty()) now.problem += " (" + cause + ")";

    const std::lock_guard lock(mutex);
    status = std::move(now);
    answering = view.reports.size();
    all_asked = view.all_asked();
    established = view.roster().established;
    changed.notify_all();
  }

  const ClusterConfig config;
  const AddressBook& book;
  const NodeId self;
  Bulletin bulletin;
  std::atomic<Incarnation> refounding = 0;  ///< While a call of refound waits.

  // For the keeper's thread.
  Warden warden;
  Survey survey;
  FoundingPermit permit;
  View view = View::of(self, *book.read());
  std::optional<Seat> next_leader;  ///< Kept, since no node answers any more by the time this one stops.
  Health health{.problem = "starting"};
  Instant started = Clock::now();
  Instant quick_until = after(quick_for);
  Instant next_census = after(inquiry_period);

  mutable std::mutex mutex;
  std::condition_variable_any changed;
  KeeperStatus status;
  std::size_t answering = 0;
  bool all_asked = false;
  bool established = false;

  std::jthread thread;
};

Keeper::Keeper(const ClusterConfig& config, const AddressBook& book, NodeId self, net::Network& network,
               net::Router& router, std::function<bool()> may_found)
    : impl_(std::make_unique<Impl>(config, book, self, network, router, std::move(may_found))) {}

Keeper::~Keeper() = default;

void Keeper::start() {
  impl_->thread = std::jthread([impl = impl_.get()](const std::stop_token& stop) { impl->run(stop); });
}

KeeperStatus Keeper::status() const {
  const std::lock_guard lock(impl_->mutex);
  return impl_->status;
}

std::unique_ptr<Catalog> Keeper::open() {
  return open_guarded(impl_->config, impl_->book, impl_->self, impl_->bulletin);
}

void Keeper::refound(Incarnation incarnation, std::stop_token stop) {
  Impl& impl = *impl_;
  // Nodes that have only just started get a moment to answer.
  const Instant grace_ends = after(2 * inquiry_period);
  std::optional<Status> outcome;
  const auto decided = [&] {
    const KeeperStatus& now = impl.status;
    if (now.incarnation > incarnation ||
        (now.incarnation == incarnation && impl.established && now.needs_recovery))
      outcome = failure(Errc::refused, "a catalog of incarnation {} has already been made", now.incarnation);
    else if (now.incarnation == incarnation && now.problem.empty())
      outcome = Status{};
    else if (now.incarnation == incarnation && now.needs_recovery)
      outcome = Status{Errc::unavailable, now.problem};
    else if (impl.all_asked && impl.answering < min_members && Clock::now() > grace_ends)
      outcome = failure(Errc::unavailable, "a catalog needs {} nodes, and only {} answer", min_members,
                        impl.answering);
    return outcome.has_value();
  };
  impl.refounding = incarnation;
  std::unique_lock lock(impl.mutex);
  impl.changed.wait(lock, std::move(stop), decided);
  impl.refounding = 0;
  if (!outcome) fail(Errc::unavailable, "the new catalog does not serve yet: {}", impl.status.problem);
  if (!outcome->ok()) raise(*outcome);
}

}  // namespace cairn::catalog
