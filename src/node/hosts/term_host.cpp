#include "node/hosts/term_host.hpp"

#include "commit/protocol/timing.hpp"
#include "monitor/event_log.hpp"
#include "node/hosts/archive_errands.hpp"
#include "node/hosts/reach_watch.hpp"

namespace cairn::node {
namespace {

constexpr Millis tick_period = 20ms;
constexpr Millis longest_unreached = 4s;
// A site's cluster has then found an outage. A job's may stay silent for hours, while questions would pile
// up.
constexpr Millis longest_silent = commit::Tenancy::outage_after + 2s;

}  // namespace

void TermHost::post(std::function<void()> event) {
  const std::lock_guard lock(mutex_);
  if (events_.empty()) first_posted_ = Clock::now();
  events_.push_back(std::move(event));
  posted_.notify_one();
}

void TermHost::receive(commit::Batch batch, std::shared_ptr<net::Peer> peer) {
  post([this, batch = std::move(batch), peer = std::move(peer)]() mutable {
    lived_.hear(batch.sent);
    Link& link = links_[batch.node];
    if (link.mark.boot != batch.mark.boot || link.mark.session < batch.mark.session ||
        (link.mark.session == batch.mark.session && (!link.peer || link.peer->id() <= peer->id())))
      link = {peer, batch.mark};
    link.heard = awake_;
    if (batch.facts) link.unreachable = batch.facts->unreachable;
    coordinator_.receive(std::move(batch));
  });
}

void TermHost::disconnected(std::uint64_t peer) {
  post([this, peer] {
    for (const auto& [node, link] : links_) {
      if (link.peer->id() == peer) coordinator_.disconnected(node, link.mark);
    }
  });
}

void TermHost::excuse(NodeId node) {
  post([this, node] { coordinator_.excuse(node); });
}

void TermHost::ask(commit::Ask ask, std::uint64_t peer, Callback<commit::Answer> reply) {
  post([this, ask = std::move(ask), peer, reply = std::move(reply)]() mutable {
    lived_.hear(ask.sent);
    if (awake_ - held_ > longest_silent)
      return reply(Status{Errc::unavailable, coordinator_.tenancy().problem()});
    askers_[++last_ticket_] = {peer, std::move(reply)};
    coordinator_.ask(last_ticket_, std::move(ask));
  });
}

void TermHost::send(commit::Output output) {
  for (const auto& [node, ruling] : output.rulings) links_.at(node).peer->notify(net::pack(ruling));
  // Answers that follow one another on a connection share their packets.
  std::vector<std::pair<std::uint64_t, std::size_t>> by_peer;
  by_peer.reserve(output.answers.size());
  for (const auto& [ticket, answer] : output.answers)
    by_peer.emplace_back(askers_.at(ticket).peer, by_peer.size());
  std::ranges::sort(by_peer);
  for (const auto& [peer, number] : by_peer) {
    using Reply = Result<commit::Answer>;
    auto& [ticket, answer] = output.answers[number];
    askers_.extract(ticket).mapped().reply(answer.not_yet ? Reply(std::move(answer.status))
                                                          : Reply(std::move(answer)));
  }
  for (const commit::Event& event : output.events) {
    monitor::log_event(event);
    metrics_.count(event);
  }
}

std::string TermHost::problem() const {
  const std::lock_guard lock(mutex_);
  return problem_;
}

bool TermHost::holds_archive() {
  const bool holds = coordinator_.holds_archive({lived_.read(), awake_});
  commit::Tenancy& tenancy = coordinator_.tenancy();
  // The next term starts halted, and has nothing left to say.
  if (tenancy.superseded() && !coordinator_.outbox().writing())
    fail(Errc::refused, "{}", commit::superseded_message);
  for (commit::Tenancy::Order& order : tenancy.take_orders()) {
    if (order.elsewhere) errand_node_ = nodes_.next_usable(errand_node_);
    const auto done = [term = weak_from_this(), ticket = order.ticket,
                       node = errand_node_](Result<commit::ErrandResult> result) {
      const std::shared_ptr<TermHost> held = term.lock();
      if (!held) return;
      held->post([host = held.get(), ticket, node, result = std::move(result)] {
        if (result.ok()) host->errand_node_ = node;
        host->coordinator_.tenancy().hear(ticket, result);
      });
    };
    nodes_.call(errand_node_, client::Lane::small, RunErrand{std::move(order.errand)}, {1min, 2s, true},
                done);
  }
  const bool was_silent = awake_ - held_ > tick_period;
  if (holds) held_ = awake_;
  if (was_silent) {
    const std::lock_guard lock(mutex_);
    problem_ = holds ? "" : tenancy.problem();
  }
  return holds;
}

void TermHost::require_reach(catalog::Catalog& catalog) const {
  const Millis limit = patience(longest_unreached, {std::max(own_lag(), coordinator_.lag())});
  const auto recent = [&](Millis heard) { return awake_ - heard < limit; };
  const auto heard = [&](const auto& link) { return recent(link.second.heard); };
  // If most are no better off, a successor would only step back in turn.
  const auto sound = [&](const auto& link) { return heard(link) && !link.second.unreachable; };
  if (links_.contains(self_) && links_.at(self_).unreachable &&
      std::cmp_greater(2 * std::ranges::count_if(links_, sound), std::ranges::count_if(links_, heard))) {
    catalog.step_back();
    fail(Errc::unavailable, "the coordinator {}", ReachWatch::problem);
  }
  if (recent(0ms) || std::cmp_greater_equal(std::ranges::count_if(links_, heard), catalog::quorum)) return;
  catalog.step_back();
  fail(Errc::unavailable, "fewer than {} nodes can reach the coordinator; check its host's firewall",
       catalog::quorum);
}

void TermHost::serve(catalog::Catalog& catalog, const std::stop_token& stop) {
  Instant ticked = Clock::now();
  Instant stepped = ticked;
  Millis unpassed{0};
  holds_archive();
  while (!stop.stop_requested()) {
    const Millis pace = commit::timing::step_among(links_.size());
    std::this_thread::sleep_until(stepped + (coordinator_.commits() ? std::min(pace, 1ms) : pace));
    std::unique_lock lock(mutex_);
    posted_.wait_until(lock, stop, ticked + tick_period, [this] { return !events_.empty(); });
    const auto events = std::exchange(events_, {});
    const Instant waited_since = events.empty() ? ticked + tick_period : first_posted_;
    lock.unlock();
    stepped = Clock::now();
    coordinator_.set_wall_clock(date_now());
    for (const auto& event : events) event();
    note_lag(waited_since);
    if (const auto elapsed = std::chrono::floor<Millis>(Clock::now() - ticked); elapsed >= tick_period) {
      ticked += elapsed;
      const Millis beat = commit::timing::node_beat_among(links_.size());
      awake_ += std::min(elapsed, 5 * tick_period);
      for (const auto& [node, link] : links_)
        coordinator_.note(node, link.peer->signs(awake_ - link.heard - beat));
      catalog.show_progress();
      catalog.require_term();
      require_reach(catalog);
      unpassed += elapsed;
    }
    if (holds_archive()) {
      if (unpassed > 0ms) coordinator_.pass(std::exchange(unpassed, 0ms));
      coordinator_.step();
    }
    if (auto changes = coordinator_.outbox().begin_flush()) {
      catalog.start_write(std::move(*changes), [term = weak_from_this()](Result<Done> flushed) {
        const std::shared_ptr<TermHost> held = term.lock();
        if (!held) return;
        held->post([host = held.get(), flushed = std::move(flushed)]() mutable {
          flushed.value();
          host->coordinator_.outbox().end_flush();
        });
      });
    }
    // Asked again, since the process may have paused.
    if (holds_archive()) send(coordinator_.outbox().release());
  }
}

}  // namespace cairn::node
