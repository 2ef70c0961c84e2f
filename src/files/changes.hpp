// Tells whether a file has changed while it was being read.
//
// A stamp shows every write but two kinds. One is a write in the same tick of the file system's clock as the
// last, so reading starts after that tick. The other is a store into a page that a process has mapped, and
// has already written to. Where that cannot be ruled out, the bytes must be read again and compared.
#pragma once

#include <sys/stat.h>

#include <functional>

#include "base/clock.hpp"
#include "base/file.hpp"
#include "client/tree/tree.hpp"

namespace cairn::files {

struct Stamp {
  std::uint64_t inode = 0;
  std::uint32_t mode = 0;
  std::uint64_t size = 0;
  Time modified;
  Time changed;
  bool operator==(const Stamp&) const = default;
};

Time time_of(const timespec& time);
Stamp stamp_of(const struct stat& about);

/// The same without a folder's times, which also change with the names in it that are not saved.
Stamp without_folder_times(Stamp stamp);

/// The tick of the file system's clock in which some stamps were taken. On Lustre it lasts a second.
class StampTick {
 public:
  /// Call it after the stamp was taken.
  void add(const Stamp& stamp);
  /// Returns once a write would get other times than any of the stamps has. Calls `pulse` as it waits.
  void wait_out(const std::function<void()>& pulse) const;

 private:
  Instant last_;
  Millis resolution_{0};
  bool odd_second_ = false;
};

/// Whether the kernel vouches that any change from now on will show in a stamp whose tick has passed. `file`
/// is open for reading.
bool stamp_shows_changes(const Descriptor& file);

/// Whether it ever does so on that file system.
bool may_vouch(const Descriptor& file);

}  // namespace cairn::files
