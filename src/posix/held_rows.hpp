// A collective write through a view comes as many short rows. A file system is slow to take those from many
// ranks, so for the copy on disk the ranks first exchange them, and each writes long stretches.
#pragma once

#include "base/buffer.hpp"
#include "posix/mpi.hpp"
#include "posix/stubs.hpp"

namespace cairn::posix {

class HeldRows {
 public:
  explicit HeldRows(std::uint64_t call_bytes) : call_bytes_(call_bytes) {}

  /// False if the caller is to write these bytes itself.
  bool hold(FileId file, std::uint64_t offset, ByteView bytes);
  /// All ranks call it. Gives this one's stretches of the file to `write`.
  void exchange(const Mpi& all, const std::function<void(FileId, std::uint64_t, ByteView)>& write);

 private:
  const std::uint64_t call_bytes_;
  FileId file_ = 0;
  Buffer memory_;
  std::size_t held_bytes_ = 0;
  std::vector<std::pair<std::uint64_t, std::string_view>> rows_;
};

}  // namespace cairn::posix
