#include "sim/scenario.hpp"

#include "sim/admin.hpp"
#include "sim/faults.hpp"
#include "sim/job.hpp"
#include "sim/node.hpp"
#include "sim/sharing.hpp"
#include "sim/user.hpp"

namespace cairn::sim {
namespace {

constexpr Millis beat = 100ms;

/// Says what is still wrong, or nothing.
using Complaint = std::function<std::string()>;

class Scenario {
 public:
  explicit Scenario(World& world) : world_(world), faults_(world), admin_(world) {}

  void run() {
    const Plan& plan = world_.plan;
    world_.trace("{} nodes of {} MiB, {} runs, single failure {}", plan.nodes, plan.node_bytes / MiB,
                 plan.runs, plan.single_failure);
    faults_.heal();
    if (plan.single_failure || world_.random.percent(90)) await("starting", [this] { return not_serving(); });
    storm();

    world_.calm = true;
    if (plan.single_failure) await("outliving one failure", [this] { return jobs_running(); });
    world_.trace("HEALING");
    faults_.heal();
    await("serving again", [this] { return not_serving(); });
    await("repair",
          [this] { return world_.tiers.archive_up || world_.oracle.repaired() ? "" : "shards are missing"; });
    world_.tiers.archive_up = true;
    await("ending the jobs", [this] { return jobs_running(); });
    await("changing the nodes", [this] { return world_.plan.changes ? admin_.unfinished() : ""; });
    await("draining", [this] { return unsettled_versions(world_.plan.skips); });
    if (plan.skips) await("ending the drain rules", [this] { return end_drain_rules(world_); });
    write_again();
    await("draining again", [this] {
      // A recovery may have brought a rule back.
      const std::string ruled = world_.plan.skips ? end_drain_rules(world_) : "";
      return ruled.empty() ? unsettled_versions() : ruled;
    });
    await("cleaning up", [this] { return leftovers(); });
    await("sharing", [this] { return sharing_.serve_both_users(); });
    await("draining the users' versions", [this] { return unsettled_versions(); });
    await("advising", [this] {
      seek_advice(world_, World::run_name(0), true, [this] { advised_ = true; });
      return advised_ ? "" : "there is no answer";
    });
    await("counting", [this] { return sharing_.check_usage(); });
  }

 private:
  void advance() {
    world_.schedule.run_until(world_.now() + beat);
    if ((world_.plan.changes || world_.plan.restarts) && world_.random.percent(40)) admin_.look();
    if (world_.now() < operator_at_) return;
    operator_at_ = world_.now() + 1s;
    world_.oracle.check_data();
    Node& node = world_.any_node();
    if (world_.calm && node.process.alive) {
      // A founding needs the archive.
      const catalog::CatalogStatus status = node.catalog.status();
      world_.tiers.archive_up |= status.incarnation == 0 || status.needs_recovery ||
                                 !node.relay().halted().empty() ||
                                 status.incarnation != world_.oracle.incarnation();
      // So does the rejoin of a node that has promised a recovery, but the others must serve without it.
      world_.tiers.archive_up |=
          node.relay().in_touch() && node.catalog.disk().state.promised.recovery > status.incarnation;
    }
    if (!world_.calm || (node.process.alive && node.relay().in_touch())) served_at_ = world_.now();
    const bool in_vain = !world_.plan.single_failure && world_.now() - served_at_ > 20s;
    world_.tiers.archive_up |= in_vain;
    // `cairn recover` goes on to the next node if one is off or has retired.
    const bool takes_it = node.process.alive && !node.book().at(node.id).retired();
    if (in_vain && takes_it) served_at_ = world_.now();
    recover_catalog(world_, node, in_vain);
    if (world_.calm || world_.random.percent(30)) give_up_unreadable(world_);
  }

  void await(const char* stage, const Complaint& complaint) {
    // Some stages run many jobs in turn, and each waits out the silence of the last.
    const Millis longest_wait = silence_among(world_.plan.nodes, 60s);
    Millis end = world_.now() + longest_wait;
    std::uint64_t progress = 0;
    for (std::string left; !(left = complaint()).empty(); advance()) {
      // A slow archive may have a long backlog, and a large buffer takes long to fill.
      const auto count =
          world_.counts["versions persisted"] + (world_.plan.is_large() ? world_.counts["commits"] : 0);
      if (std::exchange(progress, count) != count) end = world_.now() + longest_wait;
      demand(world_.now() < end, "no progress in {}: {}", stage, left);
    }
    world_.trace("done with {}", stage);
  }

  void storm() {
    const Plan& plan = world_.plan;
    Random& random = world_.random;
    const Millis end = world_.now() + plan.storm;
    Millis strike_at = world_.now() + random.between(0ms, plan.single_failure ? plan.storm / 2 : 1500ms);
    for (; world_.now() < end; advance()) {
      if (plan.deletes()) delete_some();
      for (std::uint32_t run = 0; run < plan.runs; ++run) {
        if (run == doomed_ && !random.percent(4)) continue;
        const auto busy = [&](const auto& job) { return job->run() == run && !job->over(); };
        if (std::ranges::none_of(world_.jobs, busy)) Job::launch(world_, {run});
      }
      if (random.percent(60)) browse(world_);
      if (plan.skips && random.percent(30)) steer_drain(world_);
      if (plan.mischief > 0 && random.percent(3)) sharing_.set_some_quota();
      // It must be refused, since the first job of each run lives.
      if (plan.single_failure && world_.oracle.newest(World::run_name(0)).version > 0 && random.percent(5))
        Job::launch(world_, {0});
      while (strike_at < world_.now() + beat) {
        world_.schedule.run_until(std::max(strike_at, world_.now()));
        plan.single_failure ? faults_.fail_one_node() : faults_.strike();
        strike_at = plan.single_failure ? Millis::max() : strike_at + random.between(1ms, 2 * plan.fault_gap);
      }
    }
  }

  // A doomed run's jobs end, and few start, some of them just as it is deleted.
  void delete_some() {
    Random& random = world_.random;
    const std::uint32_t run = doomed_.value_or(random.below(world_.plan.runs));
    const std::string name = World::run_name(run);
    const VersionId newest = world_.oracle.newest(name).version;
    if (newest == 0) return doomed_.reset();
    try_to_remove(world_, name,
                  random.percent(doomed_ ? 90 : 20) ? std::nullopt : std::optional(1 + random.below(newest)));
    if (!random.percent(15)) return;
    doomed_ = run;
    for (const auto& job : world_.jobs) {
      if (job->run() == run) job->kill(true);
    }
  }

  // A cluster learns that its archive was taken only when it next publishes, and then needs a recovery.
  void write_again() {
    await("lifting the quotas", [this] { return sharing_.lift_quotas(); });
    for (std::uint32_t run = 0; run < world_.plan.runs; ++run)
      Job::launch(world_, {.run = run, .probe = true});
    const std::size_t first = world_.jobs.size() - world_.plan.runs;
    const Incarnation incarnation = world_.oracle.incarnation();
    const bool superseded = world_.tiers.log.back().incarnation != incarnation;
    await("writing again", [this] { return jobs_running(); });
    for (std::size_t job = first; job < world_.jobs.size(); ++job) {
      if (world_.jobs[job]->saved_any()) continue;
      // The last job's claim may have outlived it by a lease, and a paused node may only now have woken.
      ++tries_;
      demand(tries_ < (superseded ? 8 : 4), "no progress: a new version does not commit");
      for (const Millis end = world_.now() + world_.plan.lease; world_.now() < end;) advance();
      return write_again();
    }
  }

  std::string not_serving() {
    for (const auto& node : world_.nodes) {
      if (!node->in_service) continue;
      if (!node->process.alive) return fmt::format("node {} is being restarted", node->id);
      if (!node->relay().in_touch())
        return fmt::format("node {} is out of touch: {}", node->id, node->catalog.status().problem);
      if (!node->catalog.status().full_strength)
        return "the catalog is not at full strength: " + node->catalog.status().problem;
    }
    return {};
  }

  std::string jobs_running() const {
    return std::ranges::all_of(world_.jobs, [](const auto& job) { return job->over(); })
               ? ""
               : "a job still waits";
  }

  std::string unsettled_versions(bool but_aside = false) {
    for (const auto& [txn, record] : world_.oracle.records()) {
      if (but_aside && record.is_aside() && world_.oracle.is_superseded(record)) continue;
      if (record.state == State::open || record.state == State::committed ||
          record.published < record.revision || (record.state == State::pruned && !record.swept)) {
        return fmt::format("{} is {}", name_of(record), name_of(record.state));
      }
    }
    return {};
  }

  std::string leftovers() {
    if (world_.tiers.late_uploads > 0) return "an upload has yet to land";
    if (!world_.oracle.swept()) return "the archive keeps what only pruned versions need";
    std::uint32_t coordinators = 0;
    for (const auto& node : world_.nodes) {
      if (!node->process.alive) continue;
      if (!world_.schedule.awake(node->process)) return fmt::format("node {} is still paused", node->id);
      const Disk& disk = world_.tiers.disks[node->id];
      if (world_.tiers.bytes(node->id, true) > 0) return fmt::format("node {} holds debris", node->id);
      if (!disk.testimonies.empty()) return fmt::format("node {} keeps a testimony", node->id);
      if (node->relay().parties() > 0 || !node->shelf().empty())
        return fmt::format("node {} keeps a party", node->id);
      const commit::Coordinator* coordinator = node->office().coordinator();
      if (coordinator == nullptr) continue;
      ++coordinators;
      if (coordinator->parties() > 0) return "the coordinator keeps a party";
      if (!node->relay().map().down_nodes().empty()) return "the coordinator counts a node as down";
    }
    return coordinators == 1 ? not_serving() : fmt::format("there are {} coordinators", coordinators);
  }

  World& world_;
  Faults faults_;
  Admin admin_;
  Sharing sharing_{world_};
  Millis operator_at_{0};
  Millis served_at_{0};
  int tries_ = 0;
  std::optional<std::uint32_t> doomed_;
  bool advised_ = false;
};

}  // namespace

World::World(std::uint64_t seed, std::string* trace_into)
    : Simulation(seed, trace_into),
      plan(random, seed >= Plan::first_large_seed,
           seed >= Plan::first_skipping_seed && seed < Plan::first_large_seed) {
  catalog.replace_after = plan.replace_after;
  catalog.disk_time = plan.catalog_time;
  catalog.ask_archive = [this] { return tiers.archive_state(); };
  catalog.oracle.on_acknowledged = std::bind_front(&Oracle::acknowledged, &oracle);
  for (NodeId id = 0; id < plan.nodes; ++id) nodes.push_back(std::make_unique<Node>(*this, id));
  for (NodeId id = 0; id < plan.founders; ++id) file.push_back(plan.record_of(id));
  for (NodeId id = 0; id < plan.founders; ++id) {
    nodes[id]->in_service = true;
    nodes[id]->config = file;
  }
}

World::~World() = default;

Outcome run_seed(std::uint64_t seed, std::string* trace) {
  World world(seed, trace);
  return world.play([&world] {
    try {
      Scenario(world).run();
    } catch (const Divergence& divergence) {
      if (!world.catalog.beyond_limit(divergence)) throw;
      ++world.counts["seeds ended by a loss after two bad disks in one election"];
    }
  });
}

}  // namespace cairn::sim
