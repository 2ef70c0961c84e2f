// One node's real Replica and Proposer, on the simulated clock, network and disk. Stands for catalog::Catalog
// and catalog::ReplicaHost.
#pragma once

#include "catalog/replica.hpp"
#include "sim/catalog/oracle.hpp"
#include "sim/catalog/recovery_command.hpp"

namespace cairn::sim {

class CatalogHost;

/// What the hosts of one seed share.
struct CatalogCluster {
  /// Draws the sizes.
  explicit CatalogCluster(Simulation& in);

  /// How many running nodes have an old or empty disk that has yet to be repaired.
  std::size_t bad_nodes() const;
  /// Whether two bad nodes, not both empty, have promised the ballot that is to blame.
  bool beyond_limit(const Divergence& divergence) const;

  Simulation& simulation;
  CatalogOracle oracle{simulation};
  catalog::Sizes sizes;
  catalog::Founding founding = catalog::Founding::by_first;
  Millis replace_after = 600s;
  Millis tick = catalog::timing::tick;
  Millis disk_time{0};              ///< The most that a sync takes.
  unsigned failing_syncs = 0;       ///< In a thousand. Half have reached the disk.
  unsigned failing_calls = 0;       ///< In a thousand. They fail early, though the request may still arrive.
  std::vector<CatalogHost*> hosts;  ///< By node.

  /// For each ballot, the bad nodes that promised it, and whether they had records.
  std::map<catalog::Ballot, std::map<NodeId, bool>> bad_promises;

  Verdicts verdicts;
  /// What the log says. Empty while the archive is down.
  std::function<std::optional<catalog::ArchiveState>()> ask_archive;
  /// If set, it gets each request that has arrived, and may deliver it at any time and any number of times.
  std::function<void(const catalog::Request&, const Schedule::Action& deliver)> intercept;
  /// If set, it is told of each change to a disk.
  std::function<void(NodeId)> on_stored;
};

class CatalogHost {
 public:
  /// What the rest of the node gives and gets.
  struct Owner {
    std::function<std::shared_ptr<const Membership>()> members;
    std::function<void(const catalog::Claim&)> claimed;
    std::function<void()> deposed;
  };

  /// Hosts must be made in the order of their nodes.
  CatalogHost(CatalogCluster& cluster, Process& process);

  /// Call them when the process starts and ends.
  void start(Owner owner);
  void stop();

  const CatalogDisk& disk() const { return disk_; }
  /// While it is stopped. The node is then bad until it stores a write or a note.
  void replace_disk(CatalogDisk disk);
  bool bad() const { return bad_; }

  // These are for a node that runs.
  const catalog::Proposer& proposer() const { return running_->proposer; }
  catalog::CatalogStatus status() const { return proposer().status(); }
  /// The term that the owner was last told of, until it is told of its end.
  const std::optional<catalog::Claim>& claim() const { return running_->claim; }
  /// Calls the proposer, and carries out what follows.
  void feed(const std::function<void(catalog::Proposer&)>& event);
  /// One at a time, while it has a claim. `done` runs only if that still stands.
  void load(std::function<void(catalog::Records)> done);
  void submit(std::vector<catalog::Change> changes, Schedule::Action done);
  /// Does nothing while a recovery runs here.
  void recover(RecoveryOrder order);
  bool recovering() const { return running_->recovery.has_value(); }
  /// Its command dies.
  void end_recovery();
  /// The replica's life ends, as after an error of its store.
  void fail_store();

  const NodeId id;
  Process& process;
  MemoryWitness memory;
  Millis slow_until{0};     ///< No sync ends before then.
  unsigned clock_rate = 1;  ///< Its clock gains this many seconds a second.

 private:
  using Answer = std::function<void(std::optional<catalog::Reply>)>;
  using Shared = std::shared_ptr<const catalog::Request>;

  struct Running {
    Owner owner;
    catalog::Proposer proposer;
    std::map<catalog::Ticket, std::pair<NodeId, Millis>> deadlines;
    bool asking_archive = false;
    std::optional<catalog::Claim> claim;
    Schedule::Action on_success;
    std::optional<RecoveryCommand> recovery;

    std::optional<MemoryStore> store;
    std::optional<catalog::Replica> replica;
    catalog::Stamp born_after;
    Millis next_life{0};
    Millis busy_until{0};
  };

  void tick(Millis last);
  void ask_archive();
  void carry_out();
  void send(catalog::Call call);
  void transmit(CatalogHost& to, Schedule::Action action);
  void end_call(catalog::Ticket ticket, const std::optional<catalog::Reply>& reply);
  void read_from(const std::string& key, catalog::Records records,
                 std::function<void(catalog::Records)> done);
  void in_term(Schedule::Action action);

  void serve(const Shared& request, const Answer& answer);
  std::optional<catalog::Reply> answer(const catalog::Request& request);
  void sync(CatalogDisk disk);

  CatalogCluster& cluster_;
  Simulation& simulation_;
  CatalogDisk disk_;
  bool bad_ = false;
  Incarnation highest_ = 0;  ///< That any of its disks has had.
  Millis clock_{0};
  std::optional<Running> running_;
};

}  // namespace cairn::sim
