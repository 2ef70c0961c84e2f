// Writes to shared files since the last meeting. A rank that signals another before the next one first posts
// them in the private folder, where a reader looks.
#pragma once

#include <atomic>
#include <mutex>

#include "posix/changes.hpp"
#include "posix/stubs.hpp"

namespace cairn::posix {

/// Whether Unshared::post has work. It needs no lock.
inline std::atomic<bool> has_unposted_writes = false;

class Unshared {
 public:
  Unshared(const Stubs& stubs, std::uint32_t rank, std::uint32_t ranks)
      : stubs_(stubs), rank_(rank), ranks_(ranks) {}

  void note(FileId file, const files::Write& write);
  /// It does not need the job's lock, which a meeting may hold while it waits for the signal to arrive.
  void post();
  /// What each other rank has posted about the range, in its own order, with the first `head_bytes` of each.
  std::vector<Writes> of_others(FileId file, files::Range range);
  /// All ranks call it in each meeting, once they have shared their writes.
  void start_afresh();

 private:
  /// One rank's on one file. They are numbered from 0.
  struct Posts {
    std::uint64_t count = 0;
    Writes writes;
  };

  const Stubs& stubs_;
  const std::uint32_t rank_;
  const std::uint32_t ranks_;
  std::mutex mutex_;
  std::uint64_t meetings_ = 0;
  std::map<FileId, Posts> own_;  ///< With the writes of the next post.
  std::map<FileId, std::map<std::uint32_t, Posts>> seen_;
};

}  // namespace cairn::posix
