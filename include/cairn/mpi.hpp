// For MPI programs. It is all in this header and mpi.h, so the library itself never links or calls MPI.
#pragma once

#include <cairn/mpi.h>
#include <cairn/cairn.hpp>

namespace cairn::mpi {

/// This process as a rank of `comm`. Collective. The result holds nothing of MPI's, so keep it as long as
/// you like.
///
/// The job token is random for each launch, and always the same for one communicator. It is also the same
/// for different communicators, if the first call was on one that contains them all, such as MPI_COMM_WORLD.
inline Participant participant(MPI_Comm comm) {
  cairn_participant me{};
  const cairn_code code = cairn_mpi_participant(comm, &me);
  if (code == CAIRN_INVALID) throw Invalid(cairn_error());
  if (code != CAIRN_OK) throw IoError(cairn_error());
  return {me.rank, me.ranks, me.job};
}

}  // namespace cairn::mpi
