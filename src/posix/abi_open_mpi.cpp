// Open MPI's handles are the addresses of its variables.
#include <dlfcn.h>

#include "posix/abi.hpp"

namespace cairn::posix {

std::optional<Abi> open_mpi_abi() {
  const auto address = [](const char* variable) {
    // A program that names one has its own copy, which the MPI library then uses too.
    void* found = ::dlsym(RTLD_DEFAULT, variable);
    return reinterpret_cast<Word>(found != nullptr ? found : find_in_mpi(variable));
  };
  if (address("ompi_mpi_comm_world") == 0) return std::nullopt;
  return Abi{.world = address("ompi_mpi_comm_world"),
             .byte = address("ompi_mpi_byte"),
             .int64 = address("ompi_mpi_int64_t"),
             .max = address("ompi_mpi_op_max"),
             .in_place = 1,
             .no_info = address("ompi_mpi_info_null"),
             .handle_mask = ~Word{0}};
}

}  // namespace cairn::posix
