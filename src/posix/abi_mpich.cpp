// MPICH's handles are integers, which the libraries that derive from it have agreed to keep.
#include "posix/abi.hpp"

namespace cairn::posix {

std::optional<Abi> mpich_abi() {
  // Their mpi.h gives this name to MPI_DUP_FN.
  if (find_in_mpi("MPIR_Dup_fn") == nullptr) return std::nullopt;
  return Abi{.world = 0x44000000,
             .byte = 0x4c00010d,
             .int64 = 0x4c00083a,
             .max = 0x58000001,
             .in_place = ~Word{0},
             .no_info = 0x1c000000,
             .handle_mask = 0xffffffff,
             .plain_prefix = "ufs:"};
}

}  // namespace cairn::posix
