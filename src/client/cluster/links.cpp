#include "client/cluster/links.hpp"

#include <algorithm>
#include <random>
#include <ranges>

#include "base/units.hpp"
#include "client/cluster/protocol.hpp"

namespace cairn::client {

Links::Links(net::Network& network, const std::vector<Address>& nodes, std::string_view cluster)
    : network_(network),
      book_(membership_of(nodes)),
      node_check_(std::make_shared<NodeCheck>(book_.configured(), cluster)) {}

std::shared_ptr<net::Channel> Links::channel(NodeId node, Lane lane) {
  if (lane == Lane::single) return connect(node, {});
  const std::lock_guard lock(mutex_);
  auto& link = channels_[{node, lane}];
  if (link) return link;
  // The first is its contact, so asking that one for news costs no handshake.
  if (lane == Lane::small && channels_.size() == 1) informant_ = node;
  const net::ChannelHooks hooks =
      hooks_for(node, {.on_broken = [this, node](const Status&) { suspect(node); },
                       .traffic = lane == Lane::small ? net::Traffic::express : net::Traffic::bulk,
                       .independent = lane != Lane::small});
  link = lane == Lane::bulk_read ? network_.connect_for_bulk(address(node), hooks)
                                 : network_.connect(address(node), hooks);
  return link;
}

std::shared_ptr<net::Channel> Links::ready_channel(NodeId node) const {
  const std::lock_guard lock(mutex_);
  const auto end = channels_.upper_bound({node, Lane::single});
  const auto found = std::find_if(channels_.lower_bound({node, Lane::small}), end,
                                  [](const auto& lane) { return lane.second && lane.second->ready(); });
  return found == end ? nullptr : found->second;
}

void Links::dial_ahead(unsigned count) {
  for (; count > 0 && next_dialled_ < size(); --count) {
    if (const NodeId node = next_dialled_++; node < size() && prompt(node))
      channel(node, Lane::small)->open();
  }
}

std::shared_ptr<net::Channel> Links::connect(NodeId node, net::ChannelHooks hooks) {
  return network_.connect(address(node), hooks_for(node, std::move(hooks)));
}

net::ChannelHooks Links::hooks_for(NodeId node, net::ChannelHooks hooks) {
  hooks.check_node = std::bind_front(&NodeCheck::require, node_check_, node);
  hooks.heeds_refusal = std::bind_front(&Links::heeds_refusal, this, node);
  hooks.on_connected = [this, node, then = std::move(hooks.on_connected)] {
    {
      const std::lock_guard lock(mutex_);
      handshakes_[node] = {};
      broken_.erase(node);
    }
    if (then) then();
  };
  hooks.on_broken = [this, node, then = std::move(hooks.on_broken)](const Status& why) {
    {
      const std::lock_guard lock(mutex_);
      // A refusal that was not heeded comes here too, as Unavailable.
      if (Status& last = handshakes_[node]; last.message != why.message) last = why;
      broken_.insert(node);
    }
    if (then) then(why);
  };
  return hooks;
}

bool Links::heeds_refusal(NodeId node, const Status& why) {
  std::vector<NodeId> untried = present_nodes(*book_.read());
  {
    const std::lock_guard lock(mutex_);
    handshakes_[node] = why;
    if (std::ranges::any_of(std::views::values(handshakes_), &Status::ok)) return false;
    std::erase_if(untried, [this](NodeId other) { return handshakes_.contains(other); });
  }
  for (const NodeId other : untried) channel(other, Lane::small)->open();
  return !refusal().ok();
}

Status Links::refusal() const {
  const std::vector<NodeId> nodes = present_nodes(*book_.read());
  const std::lock_guard lock(mutex_);
  std::vector<const Status*> refusals;
  for (const NodeId node : nodes) {
    const auto last = handshakes_.find(node);
    if (last == handshakes_.end() || last->second.ok()) return {};
    if (last->second.code == Errc::refused) refusals.push_back(&last->second);
  }
  return 2 * refusals.size() > nodes.size() ? *refusals.front() : Status{};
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
                  const std::weak_ptr<void>& pending, Wait wait, std::optional<Instant> bulk_since) {
  const Millis silence = wait.silence;
  network_.schedule(std::max(silence - link->silence(), 10ms), [=, this] {
    if (pending.expired()) return;
    const Millis silent = link->silence();
    if (silent < silence) return watch(node, link, ticket, pending, wait, bulk_since);
    if (wait.patient && silent < patience(silence, link->signs(silent))) {
      return network_.schedule(net::tuning::tick,
                               [=, this] { watch(node, link, ticket, pending, wait, {}); });
    }
    // A full link loses packets, and a reply that is given up comes all the same, so asking others would only
    // add to the queue. The silence may last as long as replies take, or as this one had been on its way
    // before.
    if (bulk_since) {
      const Millis on_its_way = std::chrono::floor<Millis>(Clock::now() - *bulk_since) - silent;
      const Millis allowed = std::min(std::max(on_its_way, bulk_replies_.usual()), net::tuning::patience);
      if (silent < allowed) return watch(node, link, ticket, pending, {.silence = allowed}, bulk_since);
      if (silent < net::tuning::patience && bulk_replies_.many_late(silence_grace / 2, map()->protection()))
        return watch(node, link, ticket, pending, {.silence = silent + silence_grace}, bulk_since);
    }
    suspect(node);
    {
      const std::lock_guard lock(mutex_);
      handshakes_.try_emplace(node, Status{Errc::unavailable, "it is silent"});
      found_silent_[node] = Clock::now();
    }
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
  const commit::ClusterMap before = map_->news_for(map_->stamp);
  // Fills change with every heartbeat, and a copy has thousands of parts. Dropping the second pointer orders
  // this thread after those that have read the map.
  if (std::shared_ptr(map_).use_count() > 2) map_ = std::make_shared<commit::ClusterMap>(*map_);
  if (!map_->update(std::move(news))) return;
  if (map_->stamp.groups != before.stamp.groups) book_.learn(map_->members, map_->edition());
  std::erase_if(suspected_until_, [&](const auto& entry) {
    return map_->up(entry.first) && !before.up(entry.first) && !before.nodes.empty();
  });
}

void Links::suspect(NodeId node, Millis time) {
  const std::lock_guard lock(mutex_);
  suspected_until_[node] = std::max(suspected_until_[node], after(time));
}

bool Links::suspected(NodeId node) const {
  const auto end = suspected_until_.find(node);
  return end != suspected_until_.end() && Clock::now() < end->second;
}

bool Links::up(NodeId node) const {
  return map_->nodes.empty() ? node < size() && !book_.at(node).retired() : map_->up(node);
}

bool Links::usable(NodeId node) const {
  const std::lock_guard lock(mutex_);
  return !suspected(node) && up(node);
}

Reach Links::reach(NodeId node) const {
  const std::lock_guard lock(mutex_);
  if (!up(node)) return Reach::cut;
  if (!suspected(node)) return Reach::open;
  if (broken_.contains(node)) return Reach::cut;
  const auto since = found_silent_.find(node);
  if (since == found_silent_.end()) return Reach::open;
  const bool heard =
      std::any_of(channels_.lower_bound({node, Lane::small}), channels_.upper_bound({node, Lane::single}),
                  [&](const auto& lane) { return lane.second && lane.second->last_heard() > since->second; });
  return heard ? Reach::open : Reach::silent;
}

void Links::inquire_about(NodeId node, Millis period) {
  std::optional<NodeId> last;
  {
    const std::lock_guard lock(mutex_);
    if (Clock::now() < inquired_ + period) return;
    inquired_ = Clock::now();
    last = std::exchange(informant_, {});
  }
  NodeId asked = last && prompt(*last) ? *last : next_usable(any_node());
  if (asked == node) asked = next_usable(node);
  net::call(*channel(asked, Lane::small), protocol::GetMap{map()->stamp}, net::tuning::patience,
            [this, asked](Result<commit::ClusterMap> news) {
              if (!attempt([&] { adopt(std::move(news.value())); }).ok()) return;
              const std::lock_guard lock(mutex_);
              if (!informant_) informant_ = asked;
            });
}

NodeId Links::next_usable(NodeId node) const {
  std::vector<NodeId> nodes = present_nodes(*book_.read());
  std::ranges::rotate(nodes, std::ranges::upper_bound(nodes, node));
  auto next = std::ranges::find_if(nodes, [&](NodeId other) { return other != node && prompt(other); });
  if (next == nodes.end())
    next = std::ranges::find_if(nodes, [&](NodeId other) { return other != node && usable(other); });
  return next == nodes.end() ? nodes.front() : *next;
}

NodeId Links::next_in(NodeSearch& search, NodeId failed) {
  const auto members = book_.read();
  std::set<NodeId> greeted;
  std::vector<NodeId> untried;
  // With no map, the file is all that it has, and that may list many hosts that have gone.
  if (map()->nodes.empty()) {
    const std::lock_guard lock(mutex_);
    for (const NodeId node : present_nodes(*members)) {
      const auto last = handshakes_.find(node);
      if (last == handshakes_.end()) untried.push_back(node);
      if (last != handshakes_.end() && last->second.ok()) greeted.insert(node);
    }
  }
  // Each silent one would cost a longer wait than the last, so from the third on many are dialled at once.
  if (greeted.empty() && search.moves() > 0) {
    std::ranges::shuffle(untried, std::mt19937_64(random_u64()));
    untried.resize(std::min<std::size_t>(untried.size(), 4U << std::min(search.moves(), 8U)));
    for (const NodeId node : untried) channel(node, Lane::small)->open();
  }
  greeted.erase(failed);
  const auto likely = [&](NodeId node) {
    return usable(node) && (greeted.empty() || greeted.contains(node));
  };
  return search.next(failed, *members, likely, random_u64());
}

NodeId Links::any_node() const {
  const std::vector<NodeId> nodes = present_nodes(*book_.read());
  return nodes.empty() ? 0 : nodes[random_u64() % nodes.size()];
}

}  // namespace cairn::client
