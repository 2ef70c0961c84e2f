// An adaptive mesh solver that checkpoints into Cairn, and goes on from its run's newest fit version if
// there is one.
//
//   mpirun -n 8 p4est_advection blob --die-at 120
//   mpirun -n 5 p4est_advection blob
#include <CLI/CLI.hpp>
#include <cairn/mpi.hpp>

#include <csignal>
#include <cstdio>

#include "checkpoint.hpp"

namespace advection {
namespace {

constexpr int steps_between_adapts = 4;

struct Options {
  std::string run;
  int steps = 200;
  int checkpoint_every = 40;
  int finest_level = 8;
  int die_at = 0;
};

void checkpoint(const cairn::Run& run, const cairn::Participant& me, p4est_t& forest, int step,
                const Options& options) {
  cairn::WriteOptions write;
  write.step = step;
  write.attributes = describe(forest);
  write.attributes["finest_level"] = std::to_string(options.finest_level);
  const double mass = total_mass(forest);
  const Forest aligned = aligned_copy(forest);
  try {  // Nothing in here is collective, as it may fail on some ranks only.
    auto transaction = run.begin_next(me, write);
    save(*aligned, transaction);
    if (step == options.die_at && me.rank == me.ranks / 2) std::raise(SIGKILL);
    transaction.commit();
  } catch (const cairn::Error& error) {
    // The next checkpoint makes up for this one, unless there is none or another job has taken the run.
    if (step == options.steps || error.code() == cairn::Errc::refused) throw;
    std::fprintf(stderr, "not saved: %s\n", error.what());
    return;
  }
  if (me.rank != 0) return;
  std::printf("saved step %d: %s cells, mass %.12f\n", step, write.attributes["cells"].c_str(), mass);
  std::fflush(stdout);
}

void simulate(const cairn::Run& run, Options options) {
  const cairn::Participant me = cairn::mpi::participant(MPI_COMM_WORLD);
  const Domain domain(p4est_connectivity_new_periodic());
  Forest forest;
  int step = 0;
  if (const auto saved = run.restart(me)) {
    forest = load(*saved, MPI_COMM_WORLD, domain);
    step = static_cast<int>(saved->info().step.value());
    options.finest_level = std::stoi(saved->info().attributes.at("finest_level"));
    if (me.rank == 0) std::printf("restarted from step %d on %u ranks\n", step, me.ranks);
  } else {
    forest = initial_state(MPI_COMM_WORLD, domain, options.finest_level);
  }

  const auto next_multiple = [&](int unit) { return (step / unit + 1) * unit; };
  while (step < options.steps) {
    const int stop = std::min(
        {next_multiple(steps_between_adapts), next_multiple(options.checkpoint_every), options.steps});
    advance(*forest, options.finest_level, stop - step);
    step = stop;
    if (step % steps_between_adapts == 0) adapt(*forest, options.finest_level);
    if (step % options.checkpoint_every == 0 || step == options.steps)
      checkpoint(run, me, *forest, step, options);
  }
}

}  // namespace
}  // namespace advection

int main(int argc, char** argv) {
  advection::Options options;
  const CLI::Range step_count(1, 1'000'000'000);
  CLI::App app("Carries a blob across an adaptive mesh, with checkpoints in the cluster at $CAIRN_CONFIG.");
  app.option_defaults()->always_capture_default();
  app.add_option("run", options.run, "The run to write, or to go on with")->required();
  app.add_option("--steps", options.steps, "The last step")->check(step_count);
  app.add_option("--every", options.checkpoint_every, "Steps between checkpoints")->check(step_count);
  app.add_option("--level", options.finest_level, "The finest level of a new run")
      ->check(CLI::Range(advection::coarsest_level, 20));
  app.add_option("--die-at", options.die_at, "Kill one rank in the middle of this step's checkpoint");
  CLI11_PARSE(app, argc, argv);

  MPI_Init(&argc, &argv);
  sc_init(MPI_COMM_WORLD, /*catch_signals=*/0, /*print_backtrace=*/0, nullptr, SC_LP_ERROR);
  p4est_init(nullptr, SC_LP_ERROR);
  try {
    advection::simulate(cairn::Store::connect().run(options.run), options);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  sc_finalize();
  MPI_Finalize();
}
