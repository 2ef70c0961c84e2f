#pragma once

#include <atomic>

#include "base/threads.hpp"
#include "mount/contents.hpp"

namespace cairn::mount {

/// The threads and memory with which all open files read ahead.
struct ReadAhead {
  std::atomic<std::size_t> held_bytes = 0;
  Pool threads{16, Pool::Start::when_needed};
};

/// The kernel asks for only 128 KiB ahead of a program, so this fetches further for those that read in order:
/// as much again as they have read. Safe on many threads.
class OpenFile {
 public:
  /// Fills the memory with the file's bytes from an offset, or throws.
  using Reader = std::function<void(std::uint64_t, ByteSpan)>;

  OpenFile(std::uint64_t size, Reader reader, ReadAhead& ahead);

  /// Shorter only at the file's end.
  Buffer read(std::uint64_t offset, std::size_t size);

 private:
  /// Its bytes are empty if they could not be fetched. Dropping it ends the fetch.
  using Window = std::shared_ptr<std::shared_future<Buffer>>;
  /// Reads that follow each other.
  struct Streak {
    std::uint64_t end = 0;
    std::uint64_t bytes = 0;
    std::map<std::uint64_t, Window> windows;  ///< By offset.
  };

  /// Starts what is due after this read. Returns the window that has its first byte, or null.
  Window note_read(files::Range range);
  /// Null if the memory is used up.
  Window fetch(std::uint64_t offset);

  const std::uint64_t size_;
  const std::shared_ptr<const Reader> reader_;
  ReadAhead& ahead_;
  std::mutex mutex_;
  std::list<Streak> streaks_;  ///< The latest first.
};

}  // namespace cairn::mount
