// Tells whether a file has changed while it was being read.
//
// A stamp shows every write but two kinds. One is a write in the same tick of the file system's clock as the
// last, so reading starts after that tick. The other is a store into a page that a process has mapped, and
// has already written to. Where that cannot be ruled out, the bytes must be read again and compared.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <map>
#include <set>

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

/// The files that this host's processes have mapped for writing, as far as this user may see. Other users'
/// processes are hidden, and so are those outside a container. So on a local file system a file also counts
/// if it is another user's, or if a hidden process may be the one that has it open for writing.
class MappedFiles {
 public:
  /// For the files below that folder.
  explicit MappedFiles(const Descriptor& folder);

  bool may_contain(std::uint64_t inode) const { return local_ || by_inode_.contains(inode); }
  bool contains(const Descriptor& file, const struct stat& about, std::string_view path) const;

 private:
  struct Mapping {
    dev_t device = 0;
    std::string name;
  };
  std::multimap<std::uint64_t, Mapping> by_inode_;
  std::set<std::string> open_names_;  ///< Empty in a container, as ranks may each have their own.
  bool local_ = false;
  bool hidden_ = false;
};

}  // namespace cairn::files
