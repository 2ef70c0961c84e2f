// The library's own use of the program's MPI, on a communicator of its own.
#pragma once

#include "posix/abi.hpp"
#include "posix/collective.hpp"

namespace cairn::posix {

class Mpi final : public Collective {
 public:
  /// All ranks call it, after MPI_Init. Throws Refused if that library is of no known family.
  Mpi();

  const Abi& abi() const { return abi_; }
  std::uint32_t rank() const { return rank_; }
  std::uint32_t ranks() const { return ranks_; }

  /// Whether every rank of the job is in this communicator of the program's.
  bool spans_all(Word communicator) const;
  std::uint64_t bytes_in(std::int64_t count, Word type) const;
  /// A copy of `info`, which may be null, that has each rank read and write only its own bytes.
  Word with_independent_hints(Word info) const;
  void free_info(Word info) const;
  void abort(int code) const;

  // All ranks of that communicator make these together.

  Word copy_of(Word communicator) const;
  void free_communicator(Word communicator) const;
  void barrier(Word communicator) const;
  /// A copy that makes its collective calls on that communicator, which has all ranks.
  Mpi on(Word communicator) const;

  /// `out` has so many bytes for each rank, end to end. Returns the same for what it has put into `in`.
  std::vector<int> exchange_into(std::string_view out, const std::vector<int>& sizes, std::string& in) const;

  void barrier() const override { barrier(communicator_); }
  void keep_largest(std::span<std::int64_t> values) const override;

 private:
  std::string broadcast_bytes(std::string bytes) const override;
  Parts gather_bytes(const std::string& own, bool everywhere) const override;
  Parts exchange_bytes(const Mail& mail) const override;

  Abi abi_;
  Word communicator_ = 0;
  std::uint32_t rank_ = 0;
  std::uint32_t ranks_ = 0;
};

}  // namespace cairn::posix
