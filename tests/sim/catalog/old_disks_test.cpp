// Any disks go back and any hosts reboot, at any moment. A plain list of the acknowledged writes says what a
// term may take for certain.
#include <gtest/gtest.h>

#include "sim/catalog/cluster.hpp"

namespace cairn::sim {
namespace {

using namespace catalog;

struct Tally {
  std::map<Doubt, int> terms;
  int noticed_losses = 0;
  int sure_after_old_disks = 0;
};

class OldDisks {
 public:
  OldDisks(std::uint64_t seed, Tally& tally, std::string* trace)
      : simulation_(seed, trace), random_(simulation_.random), tally_(tally) {
    cluster_.catalog.oracle.blind = true;
    cluster_.catalog.disk_time = random_.one_of({0ms, 2ms, 20ms});
    cluster_.catalog.on_stored = [this](NodeId id) { past_[id].push_back(cluster_[id].host.disk()); };
    cluster_.on_loaded = std::bind_front(&OldDisks::judge, this);
    cluster_.on_idle = std::bind_front(&OldDisks::work, this);
  }

  void run() {
    start(100);
    pass(3s);
    settled_ = true;
    for (int round = 0; round < 10; ++round) {
      const unsigned share = random_.one_of({30, 70, 100, 100});
      const unsigned old = puts_back_ ? random_.one_of({0, 50, 100}) : 0;
      const unsigned rebooted = reboots_ ? random_.one_of({0, 50, 100}) : 0;
      const auto snapshot =
          random_.percent(60) ? std::optional(moments_[random_.below(moments_.size())]) : std::nullopt;
      for (NodeId id = 0; id < cluster_.nodes.size(); ++id) {
        if (!random_.percent(share)) continue;
        cluster_.crash(id);
        if (random_.percent(rebooted)) {
          simulation_.trace("the host of node {} reboots", id);
          cluster_[id].host.memory = {};
        }
        if (!random_.percent(old)) continue;
        // Of one moment with the others, or of any since the catalog has served.
        const std::size_t first = moments_.front()[id];
        cluster_.replace_disk(
            id, past_[id][snapshot ? (*snapshot)[id] : first + random_.below(past_[id].size() - first)]);
        has_put_back_ = true;
      }
      start(random_.one_of({80, 100}));
      pass(random_.between(1ms, random_.one_of({500ms, 4000ms, 4000ms})));
    }
    if (puts_back_) return;
    start(100);
    const std::size_t before = owed_.size();
    pass(10s);
    demand(owed_.size() > before, "nothing is written after the last fault");
  }

 private:
  void start(unsigned share) {
    for (NodeId id = 0; id < cluster_.nodes.size(); ++id) {
      if (random_.percent(share)) cluster_.start(id);
    }
  }

  void pass(Millis time) {
    simulation_.schedule.run_until(simulation_.now() + time);
    auto& moment = moments_.emplace_back();
    for (NodeId id = 0; id < cluster_.nodes.size(); ++id) moment.push_back(past_[id].size() - 1);
  }

  void judge(NodeId id, const Records& records) {
    const Doubt doubt = cluster_[id].host.claim()->doubt;
    simulation_.trace("node {} loads with doubt {}", id, static_cast<int>(doubt));
    const bool lacks = std::ranges::any_of(owed_, [&](const auto& key) { return !records.contains(key); });
    demand(!lacks || doubt != Doubt::none, "a term is sure of records that lack an acknowledged write");
    demand(!lacks || reboots_ || doubt == Doubt::older, "hosts that remember a lost write do not say so");
    demand(doubt != Doubt::older || has_put_back_, "disks are called older, and none was put back");
    demand(doubt == Doubt::none || has_put_back_ || reboots_ || !settled_, "restarts alone bring doubt");
    ++tally_.terms[doubt];
    tally_.noticed_losses += lacks;
    tally_.sure_after_old_disks += has_put_back_ && doubt == Doubt::none;
    doubted_[id] = doubt == Doubt::none ? std::nullopt : std::optional(records);
  }

  // The owner takes a while to end a doubt, and so accepts what the records lack.
  void work(NodeId id) {
    if (const std::string key = std::exchange(writing_[id], ""); !key.empty() && term_[id] == term_of(id))
      owed_.insert(key);
    term_[id] = term_of(id);
    const Millis delay = random_.between(0ms, doubted_[id] ? 1500ms : 200ms);
    simulation_.schedule.after(cluster_[id].process, delay, [this, id, term = term_[id]] {
      if (!cluster_[id].idle || term_of(id) != term) return;
      if (const auto records = std::exchange(doubted_[id], std::nullopt)) {
        std::erase_if(owed_, [&](const std::string& key) { return !records->contains(key); });
        return cluster_.submit(id, {end_of_doubt()});
      }
      writing_[id] = std::to_string(++writes_);
      cluster_.submit(id, {{writing_[id], ""}});
    });
  }

  std::pair<Term, Life> term_of(NodeId id) {
    return {cluster_[id].host.claim()->term, cluster_[id].host.claim()->life};
  }

  Simulation simulation_;
  Random& random_;
  Tally& tally_;
  BareCluster cluster_{simulation_, random_.one_of({4U, 5U, 5U, 7U}), 1};
  const bool puts_back_ = random_.percent(80);
  const bool reboots_ = random_.percent(60);
  bool settled_ = false;
  bool has_put_back_ = false;
  std::map<NodeId, std::vector<CatalogDisk>> past_;
  std::vector<std::vector<std::size_t>> moments_;  ///< Each node's place in past_.
  std::set<std::string> owed_;
  std::map<NodeId, std::optional<Records>> doubted_;
  std::map<NodeId, std::string> writing_;
  std::map<NodeId, std::pair<Term, Life>> term_;
  int writes_ = 0;
};

bool passes(std::uint64_t seed, Tally& tally, std::string* trace) {
  try {
    OldDisks(seed, tally, trace).run();
    return true;
  } catch (const Violation& violation) {
    if (trace != nullptr) *trace += violation.what;
    return false;
  }
}

TEST(OldDisks, NoTermIsSureOfRecordsThatLackAnAcknowledgedWrite) {
  Tally tally;
  const char* const seeds = std::getenv("CAIRN_SEEDS");
  for (std::uint64_t seed = 0; seed < (seeds != nullptr ? std::stoull(seeds) : 150); ++seed) {
    if (passes(seed, tally, nullptr)) continue;
    std::string trace;
    passes(seed, tally, &trace);
    ADD_FAILURE() << "seed " << seed << ":\n" << trace;
  }
  for (const Doubt doubt : {Doubt::none, Doubt::unvouched, Doubt::older}) EXPECT_GT(tally.terms[doubt], 20);
  EXPECT_GT(tally.noticed_losses, 20);
  EXPECT_GT(tally.sure_after_old_disks, 20);
  std::cout << tally.terms[Doubt::none] << " sure terms, " << tally.terms[Doubt::unvouched] << " unvouched, "
            << tally.terms[Doubt::older] << " older; " << tally.noticed_losses << " lacked a write\n";
}

}  // namespace
}  // namespace cairn::sim
