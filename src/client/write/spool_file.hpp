// A spool's room on the host's own disk: slots in a file that has no name, and so cannot outlive the process.
#pragma once

#include <set>
#include <vector>

#include "base/clock.hpp"
#include "base/config.hpp"
#include "base/file.hpp"
#include "base/unshared_descriptor.hpp"

namespace cairn::client {

/// Nothing is synced, as nothing is read after a crash. For one thread at a time, but another may read.
///
/// The processes that use a folder share its limit through locks on byte ranges of the folder itself. The
/// kernel keeps those, and drops them with their process.
class SpoolFile {
 public:
  /// What is needed to read a slot, and to tell that it holds what was written.
  struct Slot {
    std::uint64_t offset = 0;
    std::vector<std::size_t> sizes;
    std::uint32_t checksum = 0;
  };

  /// Throws IoError.
  SpoolFile(const SpoolConfig& config, std::size_t slot_bytes);

  /// Each buffer is from Buffer::allocate, and their pages together fit a slot. Empty if the host's limit is
  /// reached. Throws IoError.
  std::optional<Slot> write(const std::vector<Buffer>& buffers);
  /// Throws IoError, or Corrupt if the bytes are not those that were written.
  std::vector<Buffer> read(const Slot& slot) const;
  void free(const Slot& slot) { free_.push_back(slot.offset); }
  std::uint64_t limit() const { return limit_; }

 private:
  bool grow();
  bool claim(std::uint64_t bytes);

  const std::size_t slot_bytes_;
  const UnsharedDescriptor folder_;
  const UnsharedDescriptor file_;
  std::uint64_t limit_;
  std::uint64_t size_ = 0;
  std::set<std::uint64_t> claims_;  ///< Where the ranges start that it has locked.
  std::uint64_t next_range_ = 0;
  std::vector<std::uint64_t> free_;
  Instant next_look_;
};

}  // namespace cairn::client
