// A node's part in the catalog: its replica, and its proposer with a clock and connections.
#pragma once

#include "catalog/proposer.hpp"
#include "catalog/replica_host.hpp"

namespace cairn::catalog {

using AskArchive = std::function<ArchiveState(const ArchiveQuestion&)>;

/// Safe on many threads, but only one at a time may write or confirm.
class Catalog {
 public:
  /// `ask_archive` may block and throw. Throws Refused if the node's store has a newer format.
  Catalog(const ClusterConfig& config, const AddressBook& book, NodeId self, net::Network& network,
          net::Router& router, AskArchive ask_archive);

  /// Call it once the node listens. The network must have stopped before the catalog is destroyed.
  void start();
  CatalogStatus status() const;
  void disconnected(std::uint64_t peer) { replica_.disconnected(peer); }

  /// Waits that long at most for this node to win a term. It leads until it resigns or is deposed.
  std::optional<Claim> await_claim(Millis wait, const std::stop_token& stop);
  /// Throws Refused once the term has ended, as do the next two; they throw Unavailable for a stop.
  void require_term();
  /// From a term's first call on, it ends if the next is long in coming. Then this node does not stand until
  /// it has called `resign`.
  void show_progress();
  /// Every record as of the claim.
  Records load(const std::stop_token& stop);
  /// Applies the changes in order. Up to write_bytes of them are all or nothing; a longer list may be cut.
  /// With none, it returns only if this node held its term at some moment after the call began.
  void write(const std::vector<Change>& changes, const std::stop_token& stop);
  /// The same without waiting. `done` is called on any thread, at the latest by `resign`.
  void start_write(std::vector<Change> changes, Callback<Done> done);
  /// Ends the term of the last claim.
  void resign(const std::string& why);
  /// Resigns if another member could take over, and says whether it did.
  bool hand_over();
  /// This node will not stand again.
  void withdraw();
  /// For a node that may be out of the others' reach. It does not stand until one has called it, or for a
  /// minute.
  void step_back();

  /// The latest records that any node will give, with no promise that they are current or of one moment.
  Records peek(const std::stop_token& stop);

  /// The steps of one recovery at a time; see Recovery. They throw Unavailable or Refused. Whatever happens,
  /// call end_recovery. The first returns the highest incarnation that a node has heard of.
  Incarnation begin_recovery(const Nodes& stopped, const std::stop_token& stop);
  Adopted adopt(Incarnation incarnation, Nodes stopped, const std::stop_token& stop);
  void install(Records records, const std::stop_token& stop);
  void end_recovery();

 private:
  struct Write {
    std::deque<std::vector<Change>> parts;  ///< Those that have not been submitted.
    Callback<Done> done;
  };

  template <class Event>
  void feed(const Event& event);
  void send_calls(std::unique_lock<std::mutex>& lock);
  std::shared_ptr<net::Channel> channel(const Request& request);
  std::future<Result<Reply>> ask(const Request& request, Millis timeout);
  void tick(Millis elapsed);
  void await_stage(Recovery::Stage stage, Instant end, const std::stop_token& stop);
  bool holds_term() const;
  void throw_unless_held() const;
  /// Submits what is due, and returns the writes that have ended.
  std::vector<Write> advance_writes();
  Records read_all(NodeId node, const Life& life, Incarnation incarnation, const std::stop_token& stop);

  const AddressBook& book_;
  const NodeId self_;
  net::Network& network_;
  const AskArchive ask_archive_;
  ReplicaHost replica_;

  const std::shared_ptr<NodeCheck> node_check_;
  std::mutex channels_mutex_;
  std::map<std::pair<NodeId, bool>, std::shared_ptr<net::Channel>> channels_;  ///< By node, and is_bulk.

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::condition_variable_any hurried_;
  Millis tick_period_{0};
  Proposer proposer_;
  Claim claim_;  ///< The last that await_claim returned.
  std::deque<Write> writes_;
  bool withdrawn_ = false;
  std::optional<Millis> standstill_;  ///< Since show_progress, without this process's pauses.
  Instant stepped_back_until_;
  std::uint64_t calls_at_step_back_ = 0;
  bool asking_archive_ = false;
  std::string archive_trouble_;

  Pool archive_thread_{1};
  std::jthread ticker_;
};

}  // namespace cairn::catalog
