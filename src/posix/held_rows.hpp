// A collective write through a view comes as many short rows. A file system is slow to take those from many
// ranks, so for the copy on disk the ranks first exchange them, and each writes long stretches.
#pragma once

#include "posix/collective.hpp"
#include "posix/stubs.hpp"

namespace cairn::posix {

class HeldRows {
 public:
  explicit HeldRows(std::uint32_t ranks) : ranks_(ranks) {}

  /// False if the caller is to write these bytes itself.
  bool hold(FileId file, std::uint64_t offset, ByteView bytes);
  /// All ranks call it. Gives this one's stretches of the file to `write`.
  void exchange(const Collective& all, const std::function<void(FileId, std::uint64_t, ByteView)>& write);

 private:
  struct Rows {
    std::vector<std::pair<std::uint64_t, std::uint32_t>> places;
    std::string bytes;
  };

  std::uint32_t ranks_;
  std::optional<FileId> file_;
  std::size_t held_bytes_ = 0;
  std::map<std::uint32_t, Rows> by_writer_;
};

}  // namespace cairn::posix
