// Uses the MPI helper as applications do, for test_p4est.py. It commits version 1 of the run that its
// argument names, and leaves version 2 open until after MPI_Finalize.
#include <cairn/mpi.hpp>

#include <cstdio>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  MPI_Init(&argc, &argv);
  const cairn::Participant me = cairn::mpi::participant(MPI_COMM_WORLD);
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, static_cast<int>(me.rank % 2), 0, &half);
  for (MPI_Comm comm : {MPI_COMM_WORLD, half, MPI_COMM_SELF}) {
    const cairn::Participant again = cairn::mpi::participant(comm);
    std::printf("participant %u %u %s\n", again.rank, again.ranks, again.job.c_str());
  }
  MPI_Comm_free(&half);

  // Statics, so that they are destroyed as late as an application's can be.
  static const auto run = cairn::Store::connect().run(argv[1]);
  static auto committed = run.begin(1, me);
  committed.put(std::to_string(me.rank), me.job);
  committed.commit();
  static auto left_open = run.begin(2, me);
  left_open.put(std::to_string(me.rank), me.job);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();

  try {
    cairn::mpi::participant(MPI_COMM_WORLD);
  } catch (const cairn::Invalid& error) {
    std::printf("refused: %s\n", error.what());
  }
}
