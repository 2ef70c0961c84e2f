// For MPI programs in C. It is all in this header, so the library itself never links or calls MPI.
#ifndef CAIRN_MPI_H
#define CAIRN_MPI_H

#include <cairn/cairn.h>
#include <mpi.h>

static inline int cairn_mpi_broadcast(char* bytes, int size, void* comm) {
  return MPI_Bcast(bytes, size, MPI_CHAR, 0, *(MPI_Comm*)comm) != MPI_SUCCESS;
}

/// Sets all of `me` to this process as a rank of `comm`. Collective. The result holds nothing of MPI's, so
/// keep it as long as you like.
///
/// The job token is random for each launch, and always the same for one communicator. It is also the same
/// for different communicators, if the first call was on one that contains them all, such as MPI_COMM_WORLD.
static inline cairn_code cairn_mpi_participant(MPI_Comm comm, cairn_participant* me) {
  int started = 0;
  int ended = 0;
  int rank = 0;
  int ranks = 0;
  int two_groups = 0;
  int world = 0;
  MPI_Initialized(&started);
  MPI_Finalized(&ended);
  if (!started || ended)
    return cairn_fail(CAIRN_INVALID, "ask for a participant between MPI_Init and MPI_Finalize");
  if (comm == MPI_COMM_NULL) return cairn_fail(CAIRN_INVALID, "MPI_COMM_NULL has no participants");
  if (!me) return cairn_fail(CAIRN_INVALID, "the participant is a null pointer");
  if (MPI_Comm_rank(comm, &rank) != MPI_SUCCESS || MPI_Comm_size(comm, &ranks) != MPI_SUCCESS ||
      MPI_Comm_test_inter(comm, &two_groups) != MPI_SUCCESS ||
      MPI_Comm_size(MPI_COMM_WORLD, &world) != MPI_SUCCESS)
    return cairn_fail(CAIRN_IO, "MPI could not tell the communicator's rank and size");
  if (two_groups) return cairn_fail(CAIRN_INVALID, "an intercommunicator has two ranks 0; merge it first");
  if (world == 1 && cairn_check_world_of_one() != CAIRN_OK) return CAIRN_INVALID;

  const cairn_participant found = {sizeof found, (uint32_t)rank, (uint32_t)ranks, "", 0, 0};
  *me = found;
  return cairn_agree_on_job(me->rank, cairn_mpi_broadcast, (void*)&comm, &me->job);
}

#endif
