// Under mpirun: rank 0 restarts alone, each rank puts one block, and all restart and find their neighbour's.
#include <cairn/mpi.h>

#include "check.h"

int main(void) {
  cairn_participant me = {0}, alone = {0};
  FAILS(cairn_mpi_participant(MPI_COMM_WORLD, &me), CAIRN_INVALID, "MPI_Init");
  MPI_Init(NULL, NULL);
  FAILS(cairn_mpi_participant(MPI_COMM_NULL, &me), CAIRN_INVALID, "MPI_COMM_NULL");
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  cairn_run* run = open_run("c-ranks");
  cairn_version* version = NULL;
  if (rank == 0) OK(cairn_restart(run, &(cairn_participant){sizeof me, 0, 1}, &version));
  OK(cairn_mpi_participant(MPI_COMM_WORLD, &me));
  OK(cairn_mpi_participant(MPI_COMM_SELF, &alone));
  CHECK(me.ranks == 3 && alone.ranks == 1 && same(me.job, alone.job));
  MPI_Comm group = MPI_COMM_NULL, both = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, me.rank == 0, 0, &group);
  MPI_Intercomm_create(group, 0, MPI_COMM_WORLD, me.rank == 0, 0, &both);
  FAILS(cairn_mpi_participant(both, &alone), CAIRN_INVALID, "intercommunicator");
  MPI_Finalize();

  const char* keys[] = {"zero", "one", "two"};
  cairn_transaction* transaction;
  OK(cairn_begin(run, 1, &me, NULL, &transaction));
  OK(cairn_put(transaction, keys[me.rank], &me.rank, sizeof me.rank, NULL));
  commit(transaction);

  uint32_t next = 0;
  OK(cairn_restart(run, &me, &version));
  OK(cairn_get(version, keys[(me.rank + 1) % 3], 0, &next, sizeof next));
  CHECK(next == (me.rank + 1) % 3);
  cairn_close_version(version);
  cairn_close_run(run);
}
