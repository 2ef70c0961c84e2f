// For MPI programs. It is all in this header, so the library itself never links or calls MPI.
#pragma once

#include <mpi.h>
#include <cairn/cairn.hpp>

#include <array>
#include <cstdio>
#include <random>

namespace cairn::mpi {
namespace detail {

using Token = std::array<char, 40>;

inline Token random_token() {
  std::random_device source;
  Token token{};
  std::snprintf(token.data(), token.size(), "mpi-%08x%08x%08x", source(), source(), source());
  return token;
}

/// The first token that this process was offered.
inline Token keep_first(const Token& offered) {
  static const Token first = offered;
  return first;
}

inline void check(int code, const char* call) {
  if (code != MPI_SUCCESS)
    throw IoError(std::string(call) + " failed with MPI error " + std::to_string(code));
}

}  // namespace detail

/// This process as a rank of `comm`. Collective. The result holds nothing of MPI's, so keep it as long as
/// you like.
///
/// The job token is random for each launch, and always the same for one communicator. It is also the same
/// for different communicators, if the first call was on one that contains them all, such as MPI_COMM_WORLD.
inline Participant participant(MPI_Comm comm) {
  int started = 0;
  int ended = 0;
  MPI_Initialized(&started);
  MPI_Finalized(&ended);
  if (!started || ended) throw Invalid("call cairn::mpi::participant between MPI_Init and MPI_Finalize");
  if (comm == MPI_COMM_NULL) throw Invalid("cairn::mpi::participant was given MPI_COMM_NULL");

  int rank = 0;
  int ranks = 0;
  detail::check(MPI_Comm_rank(comm, &rank), "MPI_Comm_rank");
  detail::check(MPI_Comm_size(comm, &ranks), "MPI_Comm_size");
  detail::Token token{};
  if (rank == 0) token = detail::keep_first(detail::random_token());
  detail::check(MPI_Bcast(token.data(), static_cast<int>(token.size()), MPI_CHAR, 0, comm), "MPI_Bcast");
  detail::keep_first(token);
  return {static_cast<std::uint32_t>(rank), static_cast<std::uint32_t>(ranks), token.data()};
}

}  // namespace cairn::mpi
