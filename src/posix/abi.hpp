// The library links no MPI, and is built without one. It finds the program's own when that is first called.
// Every argument of the calls that it uses is an integer or a pointer, so only their values differ by family.
#pragma once

#include <cstdint>
#include <optional>

namespace cairn::posix {

/// Any argument. Of one that is narrower, only the low bits mean anything.
using Word = std::uintptr_t;

/// The values of mpi.h.
struct Abi {
  Word world = 0;
  Word byte = 0;
  Word int64 = 0;
  Word max = 0;
  Word in_place = 0;
  Word no_info = 0;
  Word handle_mask = 0;  ///< The bits of a Word that a handle fills.
  /// Before a path, it makes MPI-IO use plain file calls whatever the file system is.
  const char* plain_prefix = "";
};

/// Both families have these values of MPI_MODE_.
constexpr Word mode_read_only = 2;
constexpr Word mode_write_only = 4;
/// And this of MPI_THREAD_SERIALIZED.
constexpr int thread_serialized = 2;

/// From the program's MPI library, or a profiler in front of it, even if only a plug-in has loaded that. Null
/// if there is none.
void* find_in_mpi(const char* symbol);

/// Each is empty unless the program's MPI is of that family.
std::optional<Abi> open_mpi_abi();
std::optional<Abi> mpich_abi();

}  // namespace cairn::posix
