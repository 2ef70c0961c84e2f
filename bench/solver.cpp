// What checkpoints add to a run of the p4est example's solver. bench/solver.sh and solver_beside.sh run it.
//
//   solver_bench MESH_FOLDER RANK_MB ROUNDS [PERIOD_S]
//
// The example's own state is under a megabyte a rank, so each rank saves that much mesh data with it. Every
// period starts from the same forest, and the ways take turns, so that the machine's drift meets them alike.
#include <fmt/format.h>
#include <cairn/mpi.hpp>

#include <algorithm>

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
  std::vector<double> background_cpu;
};

double quantile(std::vector<double> values, double share) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[static_cast<std::size_t>(share * static_cast<double>(values.size() - 1))];
}

double cpu_of_other_threads() {
  timespec own{};
  timespec all{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &own);
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &all);
  return static_cast<double>(all.tv_sec - own.tv_sec) + 1e-9 * static_cast<double>(all.tv_nsec - own.tv_nsec);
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
    const double cpu = cpu_of_other_threads();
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
    }
    if (commit) commit->wait();
    way.background_cpu.push_back(cpu_of_other_threads() - cpu);
    way.periods.push_back(now_for_all() - began);
    // In a whole interval, the drain would have left the links by the next checkpoint.
    if (way.run) way.run->persist(way.run->newest().value());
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

void measure(const char* folder, std::size_t bytes, int rounds, double period_s) {
  Job job(folder, bytes);
  const auto run = [&](const char* name, const cairn::StoreOptions& options) {
    return cairn::Store::connect(options).run(fmt::format("{}-{}", name, job.me.job));
  };
  const cairn::StoreOptions blocking{.effort = cairn::StoreOptions::Effort::fast, .spool = "off"};

  constexpr int trial_cycles = 30;
  Way trial{"trial", run("trial", blocking)};
  Way alone{"alone"};
  for (Way* way : {&alone, &alone, &trial, &trial}) job.period(*way, trial_cycles);
  // With no period, the background has ended by then, and more cycles would only add noise.
  const double computing_s = period_s > 0 ? period_s : 2.5 * quantile(trial.blocked, 0);
  auto cycles = static_cast<int>(computing_s / quantile(alone.periods, 0) * trial_cycles);
  MPI_Bcast(&cycles, 1, MPI_INT, 0, MPI_COMM_WORLD);

  std::vector ways{Way{"none"}, Way{"blocking", trial.run},
                   Way{"memory", run("memory", {.memory_bytes = bytes + (64 << 20), .spool = "off"}), true}};
  // With the default memory, little of so small a state would reach the disk.
  if (period_s == 0) ways.push_back({"disk", run("disk", {.memory_bytes = 16 << 20}), true});
  for (int round = 0; round < rounds; ++round) {
    for (Way& way : ways) job.period(way, cycles);
  }
  if (job.me.rank != 0) return;
  const double interval = period_s > 0 ? quantile(ways[0].periods, 0.5) : 10 * quantile(ways[1].blocked, 0.5);
  for (const Way& way : ways) {
    const double added = quantile(way.periods, 0.5) - quantile(ways[0].periods, 0.5);
    fmt::print("{}: {:+.2f}% of {:.1f} s; periods {:.2f}; blocked {:.3f}; background CPU {:.3f}; ", way.name,
               100 * added / interval, interval, fmt::join(way.periods, " "), quantile(way.blocked, 0.5),
               quantile(way.background_cpu, 0.5));
    fmt::print("{} MPI_Allreduce, us: median {:.0f}, p90 {:.0f}, p99 {:.0f}\n", way.reductions.size(),
               1e6 * quantile(way.reductions, 0.5), 1e6 * quantile(way.reductions, 0.9),
               1e6 * quantile(way.reductions, 0.99));
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 4) return fmt::print(stderr, "usage: solver_bench MESH_FOLDER RANK_MB ROUNDS [PERIOD_S]\n"), 2;
  MPI_Init(&argc, &argv);
  sc_init(MPI_COMM_WORLD, /*catch_signals=*/0, /*print_backtrace=*/0, nullptr, SC_LP_ERROR);
  p4est_init(nullptr, SC_LP_ERROR);
  measure(argv[1], std::stoull(argv[2]) * 1'000'000, std::stoi(argv[3]), argc > 4 ? std::stod(argv[4]) : 0);
  sc_finalize();
  MPI_Finalize();
}
