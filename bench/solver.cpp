// What checkpoints add to a run of the p4est example's solver. bench/solver.sh runs it.
//
//   solver_bench MESH_FOLDER RANK_MB ROUNDS
//
// The example's own state is under a megabyte a rank, so each rank saves that much mesh data with it. Every
// period starts from the same forest, and the ways take turns, so that the machine's drift meets them alike.
#include <fmt/format.h>
#include <cairn/mpi.hpp>

#include <algorithm>
#include <numeric>

#include "cli/bench/source.hpp"
#include "p4est/checkpoint.hpp"

namespace {

using namespace advection;

constexpr int finest_level = 11;

struct MeshBox {
  std::vector<std::byte> bytes;
  cairn::Layout layout;
};

struct Way {
  const char* name;
  std::optional<cairn::Run> run;
  bool background = false;
  std::vector<double> periods, blocked, reductions;
  /// Until a quarter of the cycles are done. The background has ended by then, and there is less noise.
  std::vector<double> quarters;
};

double quantile(std::vector<double> values, double share) {
  std::ranges::sort(values);
  return values[static_cast<std::size_t>(share * static_cast<double>(values.size() - 1))];
}

double now_for_all() {
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Wtime();
}

class Job {
 public:
  Job(const char* folder, std::size_t bytes) {
    cairn::cli::bench::Plan plan;
    plan.data = folder;
    const auto source = npy_source(plan);
    for (std::size_t done = 0; done < bytes; done += boxes_.back().bytes.size()) {
      const std::size_t form = (boxes_.size() + me.rank) % source->forms().size();
      boxes_.push_back({std::vector<std::byte>(source->forms()[form].size), source->forms()[form].layout});
      source->fill(form, boxes_.size(), 0, boxes_.back().bytes);
    }
  }

  /// A checkpoint, and then cycles of the solver.
  void period(Way& way, int cycles) {
    const Forest forest(p4est_copy(first_.get(), /*copy_data=*/1));
    const double began = now_for_all();
    std::optional<cairn::Commit> commit;
    if (way.run) commit = checkpoint(*way.run, *forest).start_commit(way.background);
    if (commit && !way.background) commit->wait();
    way.blocked.push_back(now_for_all() - began);
    for (int cycle = 0; cycle < cycles; ++cycle) {
      advance(*forest, finest_level, 4);
      adapt(*forest, finest_level);
      double sum = 1;
      const double before = MPI_Wtime();
      MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
      if (!commit || !way.background || !commit->ready()) way.reductions.push_back(MPI_Wtime() - before);
      if (cycle != cycles / 4) continue;
      if (commit) commit->wait();
      way.quarters.push_back(now_for_all() - began);
    }
    way.periods.push_back(now_for_all() - began);
  }

  const cairn::Participant me = cairn::mpi::participant(MPI_COMM_WORLD);

 private:
  cairn::Transaction checkpoint(const cairn::Run& run, p4est_t& forest) {
    const Forest aligned = aligned_copy(forest);
    auto transaction = run.begin_next(me, {.step = ++step_});
    save(*aligned, transaction);
    for (int i = 0; const auto& [bytes, layout] : boxes_)
      transaction.put(fmt::format("mesh/{}/{}", me.rank, i++), bytes.data(), bytes.size(), layout);
    return transaction;
  }

  std::vector<MeshBox> boxes_;
  const Domain domain_{p4est_connectivity_new_periodic()};
  const Forest first_ = initial_state(MPI_COMM_WORLD, domain_, finest_level);
  std::int64_t step_ = 0;
};

void measure(const char* folder, std::size_t bytes, int rounds) {
  Job job(folder, bytes);
  const auto run = [](const char* name, const cairn::StoreOptions& options) {
    return cairn::Store::connect(options).run(name);
  };
  const cairn::StoreOptions blocking{.effort = cairn::StoreOptions::Effort::fast, .spool = "off"};

  constexpr int trial_cycles = 30;
  Way trial{"trial", run("trial", blocking)};
  for (int i = 0; i < 2; ++i) job.period(trial, trial_cycles);
  const double stall = trial.blocked.back();
  auto cycles = static_cast<int>(10 * stall / (trial.periods.back() - stall) * trial_cycles);
  MPI_Bcast(&cycles, 1, MPI_INT, 0, MPI_COMM_WORLD);

  // With the default memory, little of so small a state would reach the disk.
  std::array ways{Way{"none"}, Way{"blocking", run("blocking", blocking)},
                  Way{"memory", run("memory", {.memory_bytes = bytes + (64 << 20), .spool = "off"}), true},
                  Way{"disk", run("disk", {.memory_bytes = 16 << 20}), true}};
  for (int round = 0; round < rounds; ++round) {
    for (Way& way : ways) job.period(way, cycles);
  }
  if (job.me.rank != 0) return;
  const auto total = [](const std::vector<double>& times) { return std::reduce(times.begin(), times.end()); };
  const auto added = [&](const Way& way, std::vector<double> Way::* times) {
    return 100 * (total(way.*times) - total(ways[0].*times)) / total(ways[0].periods);
  };
  for (const Way& way : ways) {
    fmt::print("{}: {:+.2f}%, in first quarters {:+.2f}%; periods {:.2f}; blocked {:.3f}; ", way.name,
               added(way, &Way::periods), added(way, &Way::quarters), fmt::join(way.periods, " "),
               fmt::join(way.blocked, " "));
    fmt::print("{} MPI_Allreduce, us: median {:.0f}, p90 {:.0f}, p99 {:.0f}\n", way.reductions.size(),
               1e6 * quantile(way.reductions, 0.5), 1e6 * quantile(way.reductions, 0.9),
               1e6 * quantile(way.reductions, 0.99));
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) return fmt::print(stderr, "usage: solver_bench MESH_FOLDER RANK_MB ROUNDS\n"), 2;
  MPI_Init(&argc, &argv);
  sc_init(MPI_COMM_WORLD, /*catch_signals=*/0, /*print_backtrace=*/0, nullptr, SC_LP_ERROR);
  p4est_init(nullptr, SC_LP_ERROR);
  measure(argv[1], std::stoull(argv[2]) * 1'000'000, std::stoi(argv[3]));
  sc_finalize();
  MPI_Finalize();
}
