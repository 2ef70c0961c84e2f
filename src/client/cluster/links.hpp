// A process's connections to the buffer nodes, and what it believes about them.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "base/interrupt.hpp"
#include "base/node_search.hpp"
#include "client/cluster/reply_times.hpp"
#include "commit/protocol/cluster_map.hpp"
#include "net/rpc.hpp"

namespace cairn::client {

/// Each has its own connection, so that a small message never waits behind a checkpoint's bytes.
/// Puts are offered in order, so those that a commit awaits of a node have their own.
/// A call on `single` has one that ends with it.
enum class Lane : std::uint8_t { small, bulk_read, bulk_write, awaited_write, single };

constexpr Lane lane_for(Priority priority) {
  return priority == Priority::small_read ? Lane::small : Lane::bulk_read;
}

/// How long a node may give no sign of life before its work goes to another.
constexpr Millis silence_grace = 500ms;

/// How often a reader asks for the map: while it waits for few nodes, and otherwise.
constexpr Millis urgent_inquiry = 200ms;
constexpr Millis idle_inquiry = 2s;

struct Wait {
  Millis timeout = std::chrono::hours(1);
  Millis silence = silence_grace;
  /// No other node can do the work, or moving it would add to the load. So a busy one gets its `patience`.
  bool patient = false;
};

constexpr Wait patient_wait{.patient = true};

/// What is known of the way to a node.
enum class Reach : std::uint8_t {
  open,
  silent,  ///< A call has lately been given up, and nothing has come since. It may only be short of a core.
  cut,     ///< It is down by the map, or its connection has broken.
};

/// Safe on many threads. The network must stop before this is destroyed.
class Links {
 public:
  Links(net::Network& network, const std::vector<Address>& nodes, std::string_view cluster = {});

  net::Network& network() const { return network_; }
  /// One more than the highest node number. It only grows.
  std::uint32_t size() const { return book_.read()->size(); }
  /// The configuration's nodes, and those that maps have shown since.
  AddressBook& book() { return book_; }
  /// These throw Unavailable for a node that is not yet known here.
  Address address(NodeId node) const { return book_.at(node).address; }
  std::shared_ptr<net::Channel> channel(NodeId node, Lane lane);
  /// One of the node's lanes that is ready for a call, or null.
  std::shared_ptr<net::Channel> ready_channel(NodeId node) const;
  /// Opens the small lanes of so many more nodes, so that their first calls need not wait for a handshake.
  void dial_ahead(unsigned count);
  /// A channel that is the caller's alone.
  std::shared_ptr<net::Channel> connect(NodeId node, net::ChannelHooks hooks);
  /// A node that refuses a handshake may be the one with the wrong configuration, or a stranger on its port,
  /// and counts as down. This is Refused once all have been tried, most have refused, and none has accepted.
  Status refusal() const;
  const NodeCheck& node_check() const { return *node_check_; }

  /// Fails with Unavailable once the node has been silent for `wait.silence`, or for longer in a bulk read
  /// on a link that seems full. `stop` cancels it.
  template <class Request>
  void call(NodeId node, Lane lane, const Request& request, Wait wait, Callback<net::ReplyOf<Request>> done,
            std::vector<Buffer> body = {}, Buffer reply_place = {}, const std::stop_token& stop = {}) {
    const auto link = channel(node, lane);
    const auto pending = std::make_shared<net::CancelOnStop>();
    const auto bulk_since = lane == Lane::bulk_read && std::is_same_v<net::ReplyOf<Request>, Buffer>
                                ? std::optional(bulk_replies_.began(node))
                                : std::nullopt;
    const auto ticket = net::call(
        *link, request, wait.timeout,
        [this, node, bulk_since, pending, done = std::move(done)](auto result) {
          if (bulk_since) bulk_replies_.ended(node, *bulk_since, result.ok());
          done(std::move(result));
        },
        std::move(body), std::move(reply_place));
    pending->arm(stop, link, ticket);
    watch(node, link, ticket, pending, wait, bulk_since);
  }

  template <class Request>
  std::future<Result<net::ReplyOf<Request>>> start(NodeId node, Lane lane, const Request& request,
                                                   Wait wait = {}, std::vector<Buffer> body = {},
                                                   Buffer reply_place = {},
                                                   const std::stop_token& stop = {}) {
    auto promise = std::make_shared<std::promise<Result<net::ReplyOf<Request>>>>();
    call(
        node, lane, request, wait, [promise](auto result) { promise->set_value(std::move(result)); },
        std::move(body), std::move(reply_place), stop);
    return promise->get_future();
  }

  /// The same two for a reply of `bytes` that is a node's work, which first takes a turn on our own link.
  template <class Request>
  void call_in_turn(NodeId node, const Request& request, std::size_t bytes, Wait wait, Callback<Buffer> done,
                    const Buffer& reply_place = {}, const std::stop_token& stop = {}) {
    channel(node, Lane::bulk_read);
    inflow_->acquire(bytes, request.priority,
                     [=, this, done = std::move(done)](std::shared_ptr<net::Window::Turn> turn) {
                       if (stop.stop_requested()) return done(Status{Errc::unavailable, "it was cancelled"});
                       const auto end_turn = hold(std::move(turn));
                       call(
                           node, Lane::bulk_read, request, wait,
                           [=](Result<Buffer> result) {
                             end_turn();
                             done(std::move(result));
                           },
                           {}, reply_place, stop);
                     });
    poll_inflow();
  }
  template <class Request>
  std::future<Result<Buffer>> pull(NodeId node, const Request& request, std::size_t bytes, Wait wait,
                                   const Buffer& reply_place = {}, const std::stop_token& stop = {}) {
    auto promise = std::make_shared<std::promise<Result<Buffer>>>();
    call_in_turn(
        node, request, bytes, wait,
        [promise](Result<Buffer> result) { promise->set_value(std::move(result)); }, reply_place, stop);
    return promise->get_future();
  }
  /// A node's server shares it, so that checkpoints pass its drain and repair.
  const std::shared_ptr<net::Window>& inflow() const { return inflow_; }

  ReplyTimes& bulk_replies() { return bulk_replies_; }

  /// Sends the request to every node at once, and returns the results by node. A retired one gives NotFound.
  template <class Request>
  std::vector<Result<net::ReplyOf<Request>>> ask_all(const Request& request, Wait wait) {
    const auto members = book_.read();
    std::map<NodeId, std::future<Result<net::ReplyOf<Request>>>> calls;
    for (const NodeId node : present_nodes(*members)) calls[node] = start(node, Lane::small, request, wait);
    std::vector<Result<net::ReplyOf<Request>>> results(members->size(),
                                                       Status{Errc::not_found, "it has retired"});
    for (auto& [node, call] : calls) results[node] = await(call);
    return results;
  }

  /// The newest map seen. It has no nodes until one has come.
  std::shared_ptr<const commit::ClusterMap> map() const;
  void adopt(commit::ClusterMap news);

  /// Steers work away from a node for a while.
  void suspect(NodeId node, Millis time = 2s);
  /// Not down by the map, and not suspected. Only a hint: the others are tried when these are not enough.
  bool usable(NodeId node) const;
  /// The same, and not slow either.
  bool prompt(NodeId node) const { return usable(node) && !map()->slow(node); }
  /// Unlike a suspicion, this is over as soon as the node is heard.
  Reach reach(NodeId node) const;
  /// Asks another node for a newer map, which may say that this one is slow or down, or well again. It does
  /// not wait, and does nothing if it has asked within `period`.
  void inquire_about(NodeId node, Millis period);
  /// The first prompt node after `node`, or else a usable one, or simply the next that has not retired.
  NodeId next_usable(NodeId node) const;
  /// Where that search goes after `failed`.
  NodeId next_in(NodeSearch& search, NodeId failed);
  /// A random one that has not retired.
  NodeId any_node() const;

 private:
  net::ChannelHooks hooks_for(NodeId node, net::ChannelHooks hooks);
  bool heeds_refusal(NodeId node, const Status& why);
  /// These need the lock.
  bool suspected(NodeId node) const;
  bool up(NodeId node) const;
  /// Keeps the turn until the function is called, or for a short while if the other node is slow.
  std::function<void()> hold(std::shared_ptr<net::Window::Turn> turn);
  void poll_inflow();
  void watch(NodeId node, const std::shared_ptr<net::Channel>& link, std::uint64_t ticket,
             const std::weak_ptr<void>& pending, Wait wait, std::optional<Instant> bulk_since);

  net::Network& network_;
  AddressBook book_;
  const std::shared_ptr<NodeCheck> node_check_;
  const std::shared_ptr<net::Window> inflow_ = std::make_shared<net::Window>(
      net::Window::Shape{net::tuning::least_inflow_bytes,
                         net::tuning::inflow_burst_bytes,
                         net::tuning::inflow_lull,
                         {net::tuning::few_bodies_bytes, net::tuning::longest_inflow_flight}});
  std::atomic_flag polling_;
  std::atomic<NodeId> next_dialled_ = 0;
  ReplyTimes bulk_replies_;
  mutable std::mutex mutex_;
  std::map<std::pair<NodeId, Lane>, std::shared_ptr<net::Channel>> channels_;
  std::shared_ptr<commit::ClusterMap> map_ = std::make_shared<commit::ClusterMap>();
  std::map<NodeId, Instant> suspected_until_;
  std::map<NodeId, Instant> found_silent_;
  std::set<NodeId> broken_;  ///< No connection to them has been made since one broke.
  Instant inquired_;
  std::optional<NodeId> informant_;      ///< Empty while it owes an answer.
  std::map<NodeId, Status> handshakes_;  ///< How the last with each node went.
};

}  // namespace cairn::client
