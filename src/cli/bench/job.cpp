#include "cli/bench/job.hpp"

#include <atomic>
#include <future>

#include "base/ids.hpp"
#include "base/units.hpp"
#include "cli/bench/worker.hpp"
#include "cli/bench/workload.hpp"

namespace cairn::cli::bench {
namespace {

/// Notes when each version becomes persisted, on a thread of its own.
class DrainWatch {
 public:
  DrainWatch(Run run, VersionId first, std::uint32_t count)
      : run_(std::move(run)),
        stamps_(std::async(std::launch::async, &DrainWatch::watch, this, first, count)) {}
  ~DrainWatch() { stop_ = true; }

  void committed() { ++committed_; }
  /// Whether all are persisted, or stamps would throw.
  bool done() const { return stamps_.wait_for(0s) == std::future_status::ready; }
  std::vector<Stamp> stamps() { return stamps_.get(); }

 private:
  std::vector<Stamp> watch(VersionId first, std::uint32_t count) {
    std::vector<Stamp> stamps;
    while (stamps.size() < count && !stop_) {
      if (stamps.size() == committed_) {
        std::this_thread::sleep_for(1ms);
      } else if (run_.persist(first + stamps.size(), 500ms)) {
        stamps.push_back(stamp_now());
      }
    }
    return stamps;
  }

  Run run_;
  std::atomic<std::uint32_t> committed_ = 0;
  std::atomic<bool> stop_ = false;
  std::future<std::vector<Stamp>> stamps_;  ///< Last, since its destructor waits for the thread.
};

class Job {
 public:
  Job(const Plan& plan, const std::string& config, Fleet& fleet)
      : plan_(plan),
        fleet_(fleet),
        store_(connect(plan, config)),
        run_(store_.run(plan.run)),
        first_(run_.newest().value_or(0) + 1),
        last_(first_ + plan.versions - 1) {
    if (first_ == 0 || last_ < first_) fail(Errc::invalid, "run {} has too few IDs left", plan.run);
    if (plan.archive) drain_.emplace(run_, first_, plan.versions);
  }

  Measurements run() {
    fleet_.run(Role::reader, Step::hire);
    write_versions();
    if (plan_.restart) seen_.buffer_restart = restart("buffer");
    note_reads(Step::rest, 0, seen_.buffered_reads);
    if (plan_.archive) await_drain();
    if (plan_.check_all) check_versions();
    if (plan_.archive && plan_.restart) {
      seen_.restart_traffic = from_archive([&] { seen_.archive_restart = restart("archive"); });
    }
    if (plan_.archive && plan_.readers > 0) seen_.read_traffic = from_archive([&] { read_evicted(); });
    fleet_.run(Role::reader, Step::dismiss);
    return std::move(seen_);
  }

 private:
  void write_versions() {
    fleet_.run(Role::writer, Step::hire, writing_job_);
    if (plan_.compute) fleet_.run(Role::writer, Step::meet);
    Instant due = after(plan_.compute.value_or(0ms));
    for (std::uint32_t i = 0; i < plan_.versions; ++i) {
      fleet_.run(Role::writer, Step::generate, first_ + i);
      fleet_.idle_until(due);
      due = after(plan_.period);
      write_version(first_ + i);
    }
    if (plan_.async) time_copies();
    fleet_.run(Role::writer, Step::dismiss);
  }

  /// Comes after the writes, so that the second copy of the data does not count as the client's memory.
  void time_copies() {
    fleet_.run(Role::writer, Step::copy);  // The first one also maps its target.
    for (int i = 0; i < 5; ++i) seen_.copies.push_back(fleet_.run(Role::writer, Step::copy));
  }

  /// Returns the tally of the attempt that committed.
  Tally commit(VersionId version) {
    for (std::uint32_t attempt = 0;; ++attempt) {
      fleet_.start(Role::writer, Step::write, version, attempt);
      fmt::print(stderr, "version {} begins{}\n", version, attempt > 0 ? " again" : "");
      Tally tally = fleet_.collect();
      const bool aborted = !tally.abort_reason.empty();
      if (aborted || tally.first_death) note_fault({version, tally});
      if (!aborted) return tally;
    }
  }

  void note_fault(const Fault& fault) {
    const std::string& reason = fault.tally.abort_reason;
    if (seen_.faults.size() == plan_.faults) {
      fail(reason.empty() ? Errc::io : Errc::aborted, "one fault more than --faults allows: {}",
           reason.empty() ? "a writer was killed" : reason);
    }
    seen_.faults.push_back(fault);
    fleet_.run(Role::writer, Step::hire, writing_job_);
    fleet_.run(Role::writer, Step::generate, fault.version);
  }

  void write_version(VersionId version) {
    Tally tally = commit(version);
    fmt::print(stderr, "version {} committed after {:.3f} s\n", version,
               static_cast<double>(tally.last_end - tally.first_start) / 1e9);
    if (drain_) drain_->committed();
    tally.most_memory_bytes = fleet_.run(Role::writer, Step::weigh).most_memory_bytes;

    const VersionInfo info = run_.open(version).info();
    if (info.bytes != workload_.bytes() || info.blocks != workload_.blocks()) {
      fail(Errc::corrupt, "version {} has {} bytes in {} blocks, but the ranks put {} in {}", version,
           info.bytes, info.blocks, workload_.bytes(), workload_.blocks());
    }
    seen_.checkpoints.push_back({info, tally, {}});
    note_reads(Step::follow, version, seen_.buffered_reads);
  }

  /// Gives the readers their next order, and files what they read under the previous one.
  void note_reads(Step next, VersionId version, std::vector<CellRead>& reads) {
    Tally tally = fleet_.run(Role::reader, next, version);
    reads.insert(reads.end(), tally.reads.begin(), tally.reads.end());
    tally.reads.clear();
    seen_.checks.add(tally);
  }

  /// New processes, so that nothing is cached or connected.
  Tally restart(const char* tier) {
    fleet_.run(Role::loader, Step::hire, random_u64());
    fleet_.run(Role::loader, Step::generate, last_ + 1);  // What a read leaves out is then wrong.
    fleet_.start(Role::loader, Step::restart, last_);
    fmt::print(stderr, "restart from the {} begins\n", tier);
    const Tally tally = fleet_.collect();
    seen_.checks.add(fleet_.run(Role::loader, Step::check, last_));
    fleet_.run(Role::loader, Step::dismiss);
    return tally;
  }

  void await_drain() {
    fmt::print(stderr, "waiting for the drain\n");
    for (const Instant deadline = after(plan_.wait_limit); !drain_->done(); fleet_.idle_until(after(20ms))) {
      if (Clock::now() < deadline) continue;
      fail(Errc::unavailable, "version {} is not persisted after {}; see `cairn status`", last_,
           format_duration(plan_.wait_limit));
    }
    const std::vector<Stamp> stamps = drain_->stamps();
    for (std::size_t i = 0; i < stamps.size(); ++i) seen_.checkpoints[i].persisted = stamps[i];
  }

  /// Reads back the versions that no restart reads. Newest first, while those are still in the buffer.
  void check_versions() {
    const VersionId newest = plan_.restart ? last_ - 1 : last_;
    if (newest < first_) return;
    fmt::print(stderr, "checking versions {} to {}\n", first_, newest);
    fleet_.run(Role::loader, Step::hire);
    for (VersionId version = newest; version >= first_; --version) {
      fleet_.run(Role::loader, Step::load, version);
      seen_.checks.add(fleet_.run(Role::loader, Step::check, version));
    }
    fleet_.run(Role::loader, Step::dismiss);
  }

  void read_evicted() {
    fmt::print(stderr, "reading cells of evicted version {}\n", last_);
    fleet_.run(Role::reader, Step::follow, last_);
    fleet_.idle_until(after(plan_.evicted_read_time));
    note_reads(Step::rest, 0, seen_.evicted_reads);
  }

  /// Evicts the last version, and returns what the nodes fetch during `work`.
  ArchiveTraffic from_archive(const std::function<void()>& work) {
    run_.evict(last_);
    const std::vector<NodeStatus> before = store_.status().nodes;
    work();
    const std::vector<NodeStatus> now = store_.status().nodes;
    ArchiveTraffic traffic;
    for (std::size_t i = 0; i < std::min(before.size(), now.size()); ++i) {
      // A node that restarted counts from zero again.
      const auto rise = [](std::uint64_t from, std::uint64_t to) { return to < from ? to : to - from; };
      traffic.bytes += rise(before[i].archive_bytes_read, now[i].archive_bytes_read);
      traffic.requests += rise(before[i].archive_reads, now[i].archive_reads);
    }
    return traffic;
  }

  const Plan& plan_;
  const Workload workload_{plan_};
  Fleet& fleet_;
  Store store_;
  Run run_;
  std::uint64_t writing_job_ = random_u64();
  VersionId first_;
  VersionId last_;
  std::optional<DrainWatch> drain_;
  Measurements seen_;
};

}  // namespace

Measurements run_job(const Plan& plan, const std::string& config, Fleet& fleet) {
  return Job(plan, config, fleet).run();
}

}  // namespace cairn::cli::bench
