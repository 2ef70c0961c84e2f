#include "client/links.hpp"

#include <algorithm>

#include "base/units.hpp"

namespace cairn::client {

Links::Links(net::Network& network, const std::vector<Address>& nodes)
    : network_(network), book_(membership_of(nodes)) {}

std::shared_ptr<net::Channel> Links::channel(NodeId node, Lane lane) {
  const std::lock_guard lock(mutex_);
  auto& link = channels_[{node, lane}];
  if (link) return link;
  const net::ChannelHooks hooks{.on_broken = [this, node](const Status&) { suspect(node); }};
  link = lane == Lane::bulk_read ? network_.connect_for_bulk(address(node), hooks)
                                 : network_.connect(address(node), hooks);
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
  network_.schedule(net::tuning::lull_poll, [this] {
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
    link->abandon(ticket, "silent for " + format_duration(silence));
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
  if (map.stamp.groups != map_->stamp.groups) book_.learn(map.members, map.edition());
  std::erase_if(suspected_until_, [&](const auto& entry) {
    return map.up(entry.first) && !map_->up(entry.first) && !map_->nodes.empty();
  });
  map_ = std::make_shared<commit::ClusterMap>(std::move(map));
}

void Links::suspect(NodeId node, Millis time) {
  const std::lock_guard lock(mutex_);
  suspected_until_[node] = std::max(suspected_until_[node], after(time));
}

bool Links::usable(NodeId node) const {
  const std::lock_guard lock(mutex_);
  const auto suspected = suspected_until_.find(node);
  if (suspected != suspected_until_.end() && Clock::now() < suspected->second) return false;
  return map_->nodes.empty() ? node < size() && !book_.at(node).retired() : map_->up(node);
}

NodeId Links::next_usable(NodeId node) const {
  std::vector<NodeId> nodes = present_nodes(*book_.read());
  std::ranges::rotate(nodes, std::ranges::upper_bound(nodes, node));
  const auto next = std::ranges::find_if(nodes, [&](NodeId other) { return other != node && usable(other); });
  return next == nodes.end() ? nodes.front() : *next;
}

NodeId Links::next_in(NodeSearch& search, NodeId failed) const {
  return search.next(failed, *book_.read(), std::bind_front(&Links::usable, this), random_u64());
}

NodeId Links::any_node() const {
  const std::vector<NodeId> nodes = present_nodes(*book_.read());
  return nodes.empty() ? 0 : nodes[random_u64() % nodes.size()];
}

}  // namespace cairn::client
