#include "node/term.hpp"

#include "monitor/event_log.hpp"

namespace cairn::node {
namespace {

constexpr Millis tick_period = 20ms;
// After this long without the catalog, a node that can reach it should have its turn.
constexpr Millis catalog_patience = 5s;

}  // namespace

void flush(catalog::Catalog& catalog, const std::vector<catalog::Change>& changes,
           const std::stop_token& stop) {
  // Each part gets its own patience, however many there are.
  auto next = changes.begin();
  do {
    const std::vector part(next,
                           next + std::min<std::ptrdiff_t>(catalog::atomic_changes, changes.end() - next));
    next += std::ssize(part);
    for (client::Retry retry({catalog_patience, stop});;) {
      const auto result = attempt([&] { part.empty() ? catalog.confirm(stop) : catalog.write(part, stop); });
      if (result.ok()) break;
      retry.again(result.failure());
    }
  } while (next != changes.end());
}

void TermHost::post(std::function<void()> event) {
  const std::lock_guard lock(mutex_);
  events_.push_back(std::move(event));
  posted_.notify_one();
}

void TermHost::receive(commit::Batch batch, std::shared_ptr<net::Peer> peer) {
  post([this, batch = std::move(batch), peer = std::move(peer)]() mutable {
    Link& link = links_[batch.node];
    if (link.mark.boot != batch.mark.boot || link.mark.session <= batch.mark.session)
      link = {peer, batch.mark};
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

void TermHost::ask(commit::Ask ask, Callback<commit::Answer> reply) {
  post([this, ask = std::move(ask), reply = std::move(reply)]() mutable {
    askers_[++last_ticket_] = std::move(reply);
    coordinator_.ask(last_ticket_, std::move(ask));
  });
}

void TermHost::send(commit::Output output) {
  for (const auto& [node, ruling] : output.rulings) links_.at(node).peer->notify(net::pack(ruling));
  for (auto& [ticket, answer] : output.answers) askers_.extract(ticket).mapped()(std::move(answer));
  for (const commit::Event& event : output.events) {
    monitor::log_event(event);
    metrics_.count(event);
  }
}

void TermHost::serve(catalog::Catalog& catalog, const std::stop_token& stop) {
  Pool writer(1);
  Instant ticked = Clock::now();
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    posted_.wait_until(lock, stop, ticked + tick_period, [this] { return !events_.empty(); });
    const auto events = std::exchange(events_, {});
    lock.unlock();
    coordinator_.set_wall_clock(
        std::chrono::floor<Millis>(std::chrono::system_clock::now().time_since_epoch()));
    for (const auto& event : events) event();
    if (const auto elapsed = std::chrono::floor<Millis>(Clock::now() - ticked); elapsed >= tick_period) {
      ticked += elapsed;
      coordinator_.pass(elapsed);
    }
    coordinator_.step();
    if (auto changes = coordinator_.outbox().begin_flush()) {
      writer.run([this, &catalog, stop, changes = std::move(*changes)] {
        post([this, flushed = attempt([&] { flush(catalog, changes, stop); })]() mutable {
          flushed.value();
          coordinator_.outbox().end_flush();
        });
      });
    }
    send(coordinator_.outbox().release());
  }
}

}  // namespace cairn::node
