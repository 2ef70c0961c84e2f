// The library's own use of the program's MPI, on a communicator of its own.
#pragma once

#include <span>

#include "base/serial.hpp"
#include "posix/abi.hpp"

namespace cairn::posix {

class Mpi {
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

  // All ranks make the calls below together.

  void barrier() const;
  void keep_largest(std::span<std::int64_t> values) const;

  /// Rank 0's.
  template <class T>
  T broadcast(const T& value) const {
    return serial::decode<T>(broadcast_bytes(serial::encode(value)));
  }
  /// Each rank's, in rank 0. Empty elsewhere.
  template <class T>
  std::vector<T> gather(const T& own) const {
    return decoded<T>(gather_bytes(serial::encode(own), false));
  }
  template <class T>
  std::vector<T> gather_everywhere(const T& own) const {
    return decoded<T>(gather_bytes(serial::encode(own), true));
  }
  /// Takes one value for each rank, and returns one from each.
  template <class T>
  std::vector<T> exchange(const std::vector<T>& values) const {
    std::vector<std::string> parts;
    parts.reserve(values.size());
    for (const T& value : values) parts.push_back(serial::encode(value));
    return decoded<T>(exchange_bytes(parts));
  }

 private:
  template <class T>
  static std::vector<T> decoded(const std::vector<std::string>& parts) {
    std::vector<T> values;
    values.reserve(parts.size());
    for (const std::string& part : parts) values.push_back(serial::decode<T>(part));
    return values;
  }

  std::string broadcast_bytes(std::string bytes) const;
  std::vector<std::string> gather_bytes(const std::string& own, bool everywhere) const;
  std::vector<std::string> exchange_bytes(const std::vector<std::string>& parts) const;

  Abi abi_;
  Word communicator_ = 0;
  std::uint32_t rank_ = 0;
  std::uint32_t ranks_ = 0;
};

}  // namespace cairn::posix
