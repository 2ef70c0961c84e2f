// The real coordinator and relays, with simulated writers and a simulated clock. Every message is encoded,
// and decoded by the node that gets it. The network and the catalog take no time, and no socket is used.
#include "commands.hpp"
#include "commit/coordinator.hpp"
#include "commit/ledger/bootstrap.hpp"
#include "commit/protocol/timing.hpp"
#include "commit/relay.hpp"
#include "net/wire.hpp"
#include "probes.hpp"

namespace cairn::scale {
namespace {

using namespace commit;

constexpr Millis lease = 10s;
constexpr Millis relay_tick = 25ms;
constexpr Millis coordinator_tick = 20ms;
/// The ranks begin, and finish, spread over this time.
constexpr Millis skew = 1s;
// The site of docs/admin/sizing.md: 6.5 GB/s a node for 96 s, into a buffer that holds two versions.
constexpr std::uint64_t node_bytes_per_ms = 6'500'000;
constexpr std::uint64_t node_capacity = 1'400'000'000'000;
constexpr std::uint64_t segment_footprint = 8 * MiB;

struct Tally {
  double messages = 0;
  double bytes = 0;
  double cpu_s = 0;
  double longest_s = 0;  ///< Of one step.

  void count(const std::string& message) {
    ++messages;
    bytes += static_cast<double>(message.size() + sizeof(net::HeaderBytes));
  }
};

/// Adds the CPU time of its scope to a tally.
class Meter {
 public:
  explicit Meter(Tally& tally) : tally_(tally) {}
  ~Meter() {
    const double took_s = thread_cpu_s() - began_;
    tally_.cpu_s += took_s;
    tally_.longest_s = std::max(tally_.longest_s, took_s);
  }

 private:
  Tally& tally_;
  double began_ = thread_cpu_s();
};

/// Reports and asks for room as client::Home and client::Writer do.
struct Writer {
  ReportNotice notice;
  std::optional<Verdict> verdict;
  std::uint64_t reported = 0;

  Writing& writing() { return *notice.report.writing; }

  /// Returns whether it reports at once.
  bool seal_segment() {
    Writing& state = writing();
    if (!verdict || verdict->final() || state.receipt) return false;
    state.wanted = state.spent + segment_footprint;
    if (state.wanted <= verdict->allowed) state.spent = state.wanted;
    if (state.wanted <= verdict->allowed && state.wanted - reported <= verdict->allowed - state.wanted)
      return false;
    reported = state.wanted;
    return true;
  }
};

constexpr std::uint32_t nodes_per_host = 4;

class Lab {
 public:
  Lab(std::uint32_t writers, std::uint32_t nodes) : nodes_(nodes), to_relay_(nodes), from_writers_(nodes) {
    Ledger ledger({});
    Membership members(nodes);
    for (NodeId node = 0; node < nodes; ++node)
      members[node].host = fmt::format("node{:04}", node / nodes_per_host);
    found(ledger, {}, members);
    store(ledger.take_changes());
    for (NodeId node = 0; node < nodes; ++node) relays_.emplace_back(node, mix(node + 1), lease);
    take_office();
    for (int i = 0; i < 1500; ++i) tick();
    fmt::print("the coordinator's start: {:.0f} ms of CPU, and {:.0f} in its longest step\n",
               coordinator_tally_.cpu_s * 1e3, coordinator_tally_.longest_s * 1e3);
    coordinator_tally_ = relay_tally_ = {};
    // They know the map from their last checkpoint.
    for (std::uint32_t rank = 0; rank < writers; ++rank) {
      const Report report{mix(rank + 1),
                          0,
                          "production",
                          "slurm-1234567",
                          fmt::format("host{:05}", rank / 8),
                          false,
                          Writing{.version = 1000, .rank = rank, .ranks = writers}};
      writers_.push_back({{report, relays_[0].map().stamp}});
    }
    began_ = now_;
  }

  void take_office() {
    coordinator_.reset();
    const Meter meter(coordinator_tally_);
    coordinator_.emplace(Settings{0, ++term_, 1, std::nullopt, false, lease, 600s, term_}, Ledger(catalog_));
    for (Relay& relay : relays_) relay.follow(term_);
    to_coordinator_.clear();
  }

  void seal() { sealed_ = true; }
  void finish() { finishing_ = true; }
  bool committed() const { return committed_ == writers_.size(); }

  /// Runs until `done`, and prints what each role did meanwhile.
  void phase(std::string_view name, const std::function<bool(Millis)>& done) {
    const Millis start = now_;
    while (!done(now_ - start)) tick();
    const double seconds = std::chrono::duration<double>(now_ - start).count();
    fmt::print("{:9} {:5.1f}", name, seconds);
    for (const auto& [tally, many] :
         {std::pair{&coordinator_tally_, std::size_t{1}}, {&relay_tally_, nodes_}}) {
      const double each = seconds * static_cast<double>(many);
      fmt::print(" | {:9.0f} {:9.0f} {:7.1f}", tally->messages / each, tally->bytes / each / 1e3,
                 tally->cpu_s / each * 100);
    }
    const double each = seconds * static_cast<double>(writers_.size());
    fmt::print(" | {:6.1f} {:7.2f} | {:6.0f}\n", writer_tally_.messages / each,
               writer_tally_.bytes / each / 1e3, coordinator_tally_.longest_s * 1e3);
    std::fflush(stdout);
    coordinator_tally_ = relay_tally_ = writer_tally_ = {};
  }

  void print_connections() const {
    std::vector<std::size_t> shards(nodes_);
    std::vector<std::size_t> homes(nodes_);
    for (std::uint32_t rank = 0; rank < writers_.size(); ++rank) {
      ++homes[home_of(rank)];
      for (const Holder& holder : holding_of(rank, 16).holders) ++shards[holder.node];
    }
    fmt::print("connections: coordinator {}; a node at most {} as a home and {} for shards; a writer {}\n",
               nodes_, std::ranges::max(homes), std::ranges::max(shards),
               1 + holding_of(0, 16).holders.size());
  }

 private:
  NodeId home_of(std::uint32_t rank) const { return mix(rank + 7) % nodes_; }

  Holding holding_of(std::uint32_t rank, std::size_t width) const {
    const std::vector<Group>& groups = relays_[0].map().groups;
    Holding holding{{static_cast<std::uint16_t>(rank % groups.size())}};
    const Group& group = groups[holding.placement.group];
    for (std::size_t slot = 0; slot < std::min(width, group.size()); ++slot) {
      holding.placement.slots |= 1U << slot;
      holding.holders.push_back({static_cast<std::uint8_t>(slot), group[slot][0], mix(group[slot][0] + 1)});
    }
    return holding;
  }

  void store(const std::vector<catalog::Change>& changes) {
    for (const catalog::Change& change : changes) catalog_[change.key] = change.value.value();
  }

  /// Visits the ranks whose turn it is, of those that have begun. Each has one turn in a period.
  void each_due(Millis period, const std::function<void(std::uint32_t)>& visit) {
    const Millis age = now_ - began_;
    for (std::size_t rank = age.count() % period.count(); rank < writers_.size(); rank += period.count()) {
      if (Millis(rank % skew.count()) <= age) visit(rank);
    }
  }

  void report(std::uint32_t rank) {
    Writer& writer = writers_[rank];
    if (writer.verdict && writer.verdict->final()) return;
    ++writer.notice.report.serial;
    writer_tally_.count(from_writers_[home_of(rank)].emplace_back(serial::encode(writer.notice)));
  }

  void move_writers() {
    each_due(
        Millis(std::max<std::uint64_t>(1, segment_footprint * writers_.size() / nodes_ / node_bytes_per_ms)),
        [&](std::uint32_t rank) {
          if (writers_[rank].seal_segment()) report(rank);
        });
    each_due(timing::writer_beat, [&](std::uint32_t rank) {
      Writing& writing = writers_[rank].writing();
      if (writing.finished()) {
        --writers_[rank].notice.report.serial;
      } else {
        ++writing.progress;
      }
      report(rank);
    });
    if (!sealed_) return;
    each_due(skew, [&](std::uint32_t rank) {
      Writing& writing = writers_[rank].writing();
      if (writing.finished() || (writing.receipt && !finishing_)) return;
      writing.wanted = writing.spent;
      writing.receipt = {.totals = {writing.spent, writing.spent, writing.spent, 30},
                         .index_entries = 500,
                         .holdings = {holding_of(rank, 16)},
                         .early = !finishing_};
      if (finishing_) {
        // The others' last segments went where earlier ones had.
        if (mix(rank) % 8 == 0) writing.receipt->last_holdings = {holding_of(rank + 1, 16)};
      } else {
        relays_[home_of(rank)].keys_arrived(writers_[rank].notice.report.party, true);
      }
      report(rank);
    });
  }

  void hear(Writer& writer, const VerdictNotice& notice) {
    if (notice.map) writer.notice.map = notice.map->get().stamp;
    writer.notice.report.renew(notice.date);
    if (!notice.verdict || (writer.verdict && writer.verdict->final())) return;
    if (!notice.verdict->ending.ok()) raise(notice.verdict->ending);
    writer.verdict = notice.verdict;
    writer.notice.report.admitted = true;
    writer.writing().txn = notice.verdict->txn;
    committed_ += notice.verdict->state == State::committed ? 1 : 0;
  }

  NodeFacts facts_of(NodeId node) const {
    const Millis written = writers_.empty() ? 0ms : now_ - began_;
    return {node_capacity,
            node_capacity / 4 + mix(node) % (node_capacity / 100) + written.count() * node_bytes_per_ms};
  }

  /// A drain takes longer than the simulation.
  std::optional<TaskResult> work(const Task& task) const {
    if (std::holds_alternative<PublishTask>(task)) return TaskResult{};
    const auto* build = std::get_if<BuildTask>(&task);
    if (build == nullptr) return std::nullopt;
    const Holding pages = holding_of(0, 3);
    return TaskResult{.holdings = {pages}, .root = {{{{build->txn}}, 100, pages.placement}, 0, 100}};
  }

  void move_relay(NodeId node) {
    Relay& relay = relays_[node];
    const bool ticks = (now_ + Millis(node)) % relay_tick == 0ms;
    if (!ticks && to_relay_[node].empty() && from_writers_[node].empty()) return;
    for (const std::string& bytes : std::exchange(to_relay_[node], {})) {
      relay_tally_.count(bytes);
      relay.receive(serial::decode<NodeUpdate>(bytes));
    }
    for (const std::string& bytes : std::exchange(from_writers_[node], {})) {
      relay_tally_.count(bytes);
      auto notice = serial::decode<ReportNotice>(bytes);
      const Relay::PeerId peer = notice.report.writing->rank;
      relay.receive(peer, std::move(notice));
    }
    if (ticks) relay.pass(relay_tick);
    Relay::Effects effects = relay.take(relay.heartbeat_due() ? std::optional(facts_of(node)) : std::nullopt);
    if (effects.batch) relay_tally_.count(to_coordinator_.emplace_back(serial::encode(*effects.batch)));
    for (const auto& [rank, notice] : effects.notices) {
      const std::string bytes = serial::encode(notice);
      relay_tally_.count(bytes);
      writer_tally_.count(bytes);
      hear(writers_[rank], notice);
    }
    for (const auto& [id, task] : effects.started) {
      if (const auto result = work(task)) relay.finished(id, *result);
    }
  }

  void move_coordinator() {
    const Meter meter(coordinator_tally_);
    for (const std::string& bytes : std::exchange(to_coordinator_, {})) {
      coordinator_tally_.count(bytes);
      coordinator_->receive(serial::decode<Batch>(bytes));
    }
    if (now_ % coordinator_tick == 0ms) coordinator_->pass(coordinator_tick);
    coordinator_->step();
    if (const auto changes = coordinator_->outbox().begin_flush()) {
      store(*changes);
      coordinator_->outbox().end_flush();
    }
    for (const auto& [node, ruling] : coordinator_->outbox().release().rulings)
      coordinator_tally_.count(to_relay_[node].emplace_back(serial::encode(ruling)));
  }

  /// A millisecond, within which a relay's reports share a batch.
  void tick() {
    move_writers();
    {
      const Meter meter(relay_tally_);
      for (NodeId node = 0; node < nodes_; ++node) move_relay(node);
    }
    move_coordinator();
    ++now_;
  }

  const std::uint32_t nodes_;
  Term term_ = Term{1} << 32;
  Millis now_{0};
  Millis began_{0};
  bool sealed_ = false;
  bool finishing_ = false;
  std::size_t committed_ = 0;
  std::map<std::string, std::string> catalog_;
  std::optional<Coordinator> coordinator_;
  std::vector<Relay> relays_;
  std::vector<Writer> writers_;
  std::vector<std::string> to_coordinator_;
  std::vector<std::vector<std::string>> to_relay_;
  std::vector<std::vector<std::string>> from_writers_;
  Tally coordinator_tally_;
  Tally relay_tally_;
  Tally writer_tally_;
};

}  // namespace

void run_protocol(std::uint32_t writers, std::uint32_t nodes, std::uint32_t seconds) {
  Lab lab(writers, nodes);
  const auto lasting = [](Millis time) { return [time](Millis passed) { return passed >= time; }; };
  lab.print_connections();
  fmt::print("{:15} | {:27} | {:27} | a writer       | longest\n", "", "coordinator", "a relay");
  fmt::print("phase         s{0}{0} | msgs/s    kB/s | step, ms\n", " |    msgs/s      kB/s   CPU %");
  lab.phase("begin", lasting(skew));
  lab.phase("write", lasting(500ms * seconds));
  lab.take_office();
  lab.phase("failover", lasting(1s));
  lab.phase("write", lasting(500ms * seconds));
  lab.seal();
  lab.phase("keys", lasting(skew));
  lab.finish();
  lab.phase("finish", [&](Millis passed) {
    if (passed > lease) fail(Errc::aborted, "the version did not commit");
    return lab.committed();
  });
}

}  // namespace cairn::scale
