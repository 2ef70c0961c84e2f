// Gets a restore's files onto the disk. The kernel writes small files out one by one, which takes longer than
// creating them, so that begins while more are being created.
#pragma once

#include <atomic>

#include "base/result.hpp"
#include "base/threads.hpp"
#include "client/tree/tree.hpp"
#include "files/folder.hpp"

namespace cairn::files {

class Syncer {
 public:
  /// Make it before the first write: a descriptor is not told of a failure that came to light before it was
  /// opened.
  explicit Syncer(const Folder& folder);

  /// Safe on any thread.
  void wrote_files(std::size_t count) { unsynced_ += count; }
  /// A sync of the whole file system does not reach the server of a FUSE one, and before Linux 5.8 it reports
  /// no failed write. There, these sync a file that is written, and the top with the folders among `entries`.
  /// Elsewhere they do nothing. The first is safe on any thread.
  void wrote(const Descriptor& file, std::string_view path) const;
  void named(const std::vector<Entry>& entries);
  /// Waits until all that was written would outlive a power cut. Throws IoError if this sync or an earlier
  /// one failed, as the kernel reports a failed write only once.
  void finish();

 private:
  void sync() const;

  Folder folder_;
  const Descriptor opened_;
  const bool one_by_one_;
  std::atomic<std::size_t> unsynced_ = 0;
  Status trouble_;
  std::jthread early_;
};

}  // namespace cairn::files
