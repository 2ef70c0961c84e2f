// Runs the Coordinator for one term: feeds it messages and time, and writes its changes to the catalog.
#pragma once

#include <unordered_map>

#include "base/lived_time.hpp"
#include "catalog/catalog.hpp"
#include "commit/coordinator.hpp"
#include "monitor/metrics.hpp"
#include "node/common/resources.hpp"

namespace cairn::node {

class TermHost : public std::enable_shared_from_this<TermHost> {
 public:
  TermHost(const commit::Settings& settings, commit::Ledger ledger, client::Links& nodes,
           monitor::Metrics& metrics)
      : self_(settings.self), nodes_(nodes), metrics_(metrics), coordinator_(settings, std::move(ledger)) {}

  /// Returns when a stop is requested. Throws why the term has ended otherwise.
  void serve(catalog::Catalog& catalog, const std::stop_token& stop);

  /// These are safe on any thread.
  void receive(commit::Batch batch, std::shared_ptr<net::Peer> peer);
  void disconnected(std::uint64_t peer);
  void excuse(NodeId node);
  void ask(commit::Ask ask, std::uint64_t peer, Callback<commit::Answer> reply);
  /// Why it has been silent for a while, if it has.
  std::string problem() const;

 private:
  struct Link {
    std::shared_ptr<net::Peer> peer;
    commit::SessionMark mark;
    Millis heard{};
    bool unreachable = false;  ///< See NodeFacts.
  };

  struct Asker {
    std::uint64_t peer = 0;
    Callback<commit::Answer> reply;
  };

  void post(std::function<void()> event);
  void send(commit::Output output);
  /// See Coordinator::holds_archive. It also sends nodes on the errands that are due.
  bool holds_archive();
  /// The catalog's leader dials its members, so a term can outlast the others' reach.
  void require_reach(catalog::Catalog& catalog) const;

  const NodeId self_;
  client::Links& nodes_;
  monitor::Metrics& metrics_;
  mutable std::mutex mutex_;
  std::condition_variable_any posted_;
  std::vector<std::function<void()>> events_;
  Instant first_posted_;
  std::string problem_;

  // Only the serving thread touches these.
  commit::Coordinator coordinator_;
  std::map<NodeId, Link> links_;
  std::unordered_map<commit::Ticket, Asker> askers_;
  commit::Ticket last_ticket_ = 0;
  Millis awake_{};  ///< The term's age, without this thread's own stalls.
  LivedTime lived_;
  Millis held_{};  ///< When it last held the archive, by awake_.
  NodeId errand_node_ = self_;
};

}  // namespace cairn::node
