// Reaches paths of any depth below a folder, and never through a symbolic link.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <vector>

#include "base/file.hpp"

namespace cairn::files {

/// A name in an open folder, as the *at system calls take it. The descriptor is good until the next call
/// on the Folder that gave it.
struct Place {
  int folder;
  std::string name;
};

/// Keeps the folder that it last entered open, so paths are cheapest in sorted order. Each thread needs its
/// own copy. Paths hold no "." or "..". Failures throw IoError, naming the path.
class Folder {
 public:
  /// Throws Invalid unless `path`, which may pass through links, is a folder.
  explicit Folder(const std::string& path);
  Folder(const Folder& other) : Folder(other.top_, other.shown_) {}
  Folder(Folder&&) = default;

  /// The folder at `path`, as a top of its own.
  Folder below(std::string_view path);
  Place locate(std::string_view path);
  /// Does not follow a link at the end either, nor wait for a pipe's other end.
  Descriptor open(std::string_view path, int flags, unsigned mode = 0600);
  /// Empty if there is no such name in its folder.
  std::optional<struct stat> status(std::string_view path);
  /// Has a network file system ask its server, so that `status` is not what this host remembers. Any failure
  /// shows there.
  void refresh(std::string_view path);
  std::vector<std::string> names_in(std::string_view path);
  /// The names of the folders among them.
  std::vector<std::string> folders_in(std::string_view path);
  std::string read_link(std::string_view path);
  /// Whether a file system, or a part of one, is mounted at a path other than the top.
  bool is_mount_point(std::string_view path);
  /// Returns false if the name was taken.
  bool make_folder(std::string_view path, unsigned mode = 0700);
  /// Removes all that it can of a file or tree, also while others do.
  void remove(std::string_view path);

  const std::string& path() const { return shown_; }
  /// The whole path in quotes, for a message.
  std::string show(std::string_view path) const;
  /// Throws IoError with the text of errno if `result` is negative.
  void check(long result, std::string_view action, std::string_view path) const;

 private:
  Folder(std::shared_ptr<const Descriptor> top, std::string shown)
      : top_(std::move(top)), shown_(std::move(shown)) {}
  int enter(std::string_view path);
  std::vector<std::string> list(std::string_view path, bool folders_only);

  std::shared_ptr<const Descriptor> top_;
  std::string shown_;
  Descriptor entered_;
  std::string entered_path_;
};

}  // namespace cairn::files
