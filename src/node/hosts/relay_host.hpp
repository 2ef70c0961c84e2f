// Connects the Relay to this node's writers, its coordinator, its tasks and a clock.
#pragma once

#include "commit/relay.hpp"
#include "node/auth/authorizer.hpp"
#include "node/hosts/reach_watch.hpp"
#include "node/identity/map_store.hpp"
#include "node/pace/pace_watch.hpp"
#include "node/shards/outcome_handler.hpp"
#include "node/shards/stall_watch.hpp"
#include "node/tasks/task_runner.hpp"

namespace cairn::node {

/// Safe on many threads.
class RelayHost {
 public:
  struct Contact {
    protocol::Announce coordinator;  ///< Term 0 if it has never known one.
    Millis silence{0};
    bool in_touch = false;
    std::string halted;
    bool was_served = false;
    Signs signs;
  };

  /// `problem` says why there is no coordinator, for writers that ask.
  RelayHost(Resources& node, KeySpool& shelf, TaskRunner& tasks, OutcomeHandler& housekeeper,
            MapStore& registry, const StallWatch& stalls, PaceWatch& pace, Authorizer& authorizer,
            net::Router& router, std::function<std::string()> problem);

  void start() {
    measure_lag();
    thread_ = start_thread([this](const std::stop_token& stop) { run(stop); });
  }
  void stop() {
    reach_.stop();
    shelving_.stop();
    thread_ = {};
  }

  void follow(const protocol::Announce& coordinator);
  /// Writers whose connection was `expelled` have not hung up, so they keep their leases.
  void disconnected(std::uint64_t peer, bool expelled);
  Contact contact() const;
  bool unreachable() const { return reach_.unreachable(); }
  /// Adds the keys that are in the writers' receipts to the spool, and joins the receipts' holdings.
  std::vector<commit::Holding> open_receipts(const protocol::MergeKeys& request) const;

 private:
  /// Leaves the event to the relay's thread. So no network thread waits while that works on a crowd, and no
  /// crowd keeps it from its heartbeats.
  void feed(std::function<void()> event);
  /// Leaves further reports in their sockets while many are fed and not yet taken.
  void await_turn();
  /// A writer whose credential has ended counts as gone, whatever its process still sends.
  void drop_ended();
  /// Why the coordinator counts this node as down though it hears it, or null. Its writers must then move, as
  /// their keys would be out of reach.
  const char* why_set_aside() const;
  /// Needs the lock.
  Signs coordinator_signs() const { return channel_ ? channel_->signs(relay_.silence()) : Signs{}; }
  void renew_leases(Instant since);
  void run(const std::stop_token& stop);
  void carry_out(commit::Relay::Effects effects, const std::string& problem);

  Resources& node_;
  KeySpool& shelf_;
  TaskRunner& tasks_;
  OutcomeHandler& housekeeper_;
  MapStore& registry_;
  const StallWatch& stalls_;
  PaceWatch& pace_;
  Authorizer& authorizer_;
  const std::function<std::string()> problem_;
  ReachWatch reach_;

  std::mutex feeding_;
  std::condition_variable_any fed_;
  std::condition_variable taken_;
  std::vector<std::function<void()>> events_;
  Instant first_fed_;

  mutable std::mutex mutex_;
  std::uint32_t most_ranks_ = 0;  ///< Of the versions whose ranks have reported since the last tick.
  Millis writers_date_{0};        ///< The latest at which one has sent a report.
  commit::Relay relay_;
  NodeId coordinator_ = 0;
  std::shared_ptr<net::Channel> channel_;
  std::map<std::uint64_t, std::shared_ptr<net::Peer>> writers_;
  Pool shelving_{1};
  std::jthread thread_;
};

}  // namespace cairn::node
