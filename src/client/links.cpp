#include "client/links.hpp"

namespace cairn::client {

Links::Links(net::Network& network, std::vector<Address> nodes)
    : network_(network), addresses_(std::move(nodes)), suspected_until_(addresses_.size()) {}

std::shared_ptr<net::Channel> Links::channel(NodeId node, Lane lane) {
  if (node >= size()) {
    fail(Errc::invalid, "the cluster has a node {}, but the configuration lists only {} nodes", node, size());
  }
  const std::lock_guard lock(mutex_);
  auto& link = channels_[{node, lane}];
  if (!link)
    link = network_.connect(addresses_[node], {.on_broken = [this, node](const Status&) { suspect(node); }});
  return link;
}

std::function<void()> Links::hold(std::shared_ptr<net::Window::Turn> turn) {
  struct Held {
    std::shared_ptr<net::Window::Turn> turn;
    std::atomic_flag ended;
  };
  auto end = [held = std::make_shared<Held>(std::move(turn))] {
    if (!held->ended.test_and_set()) held->turn.reset();
  };
  network_.schedule(net::tuning::turn_patience, end);
  return end;
}

void Links::poll_inflow() {
  if (polling_.test_and_set()) return;
  network_.schedule(net::tuning::inflow_lull / 8, [this] {
    polling_.clear();
    if (inflow_->poll()) poll_inflow();
  });
}

void Links::watch(NodeId node, const std::shared_ptr<net::Channel>& link, std::uint64_t ticket,
                  const std::weak_ptr<Done>& pending, Millis silence) {
  network_.schedule(std::max(silence - link->silence(), 10ms), [=, this] {
    if (pending.expired()) return;
    if (link->silence() < silence) return watch(node, link, ticket, pending, silence);
    suspect(node);
    link->cancel(ticket);
  });
}

std::shared_ptr<const commit::ClusterMap> Links::map() const {
  const std::lock_guard lock(mutex_);
  return map_;
}

void Links::adopt(commit::ClusterMap news) {
  const std::lock_guard lock(mutex_);
  if (news.stamp <= map_->stamp) return;
  commit::ClusterMap map = *map_;
  if (!map.update(std::move(news))) return;
  for (NodeId node = 0; node < size(); ++node) {
    if (map.up(node) && !map_->up(node) && !map_->nodes.empty()) suspected_until_[node] = {};
  }
  map_ = std::make_shared<commit::ClusterMap>(std::move(map));
}

void Links::suspect(NodeId node, Millis time) {
  const std::lock_guard lock(mutex_);
  suspected_until_[node] = std::max(suspected_until_[node], after(time));
}

bool Links::usable(NodeId node) const {
  const std::lock_guard lock(mutex_);
  return node < size() && (map_->nodes.empty() || map_->up(node)) && Clock::now() >= suspected_until_[node];
}

NodeId Links::next_usable(NodeId node) const {
  for (std::uint32_t step = 1; step < size(); ++step) {
    if (usable((node + step) % size())) return (node + step) % size();
  }
  return (node + 1) % size();
}

}  // namespace cairn::client
