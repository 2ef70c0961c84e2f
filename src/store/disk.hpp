// The store's only way to the file system. Tests put a disk that fails and loses power in its place.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.hpp"
#include "base/result.hpp"

namespace cairn::store {

/// What a failed system call means for the store.
enum class Trouble : std::uint8_t {
  full,       ///< No room in the file system, or in the quota.
  missing,    ///< No such file or folder.
  exhausted,  ///< The process is short of descriptors or memory. The disk is not to blame.
  broken,
};

class DiskError : public IoError {
 public:
  /// `number` is an errno value.
  DiskError(int number, std::string_view what);
  Trouble trouble() const { return trouble_; }

 private:
  Trouble trouble_;
};

/// Runs `work`, and returns the DiskError that it threw, if any.
template <class Work>
std::optional<DiskError> error_of(Work&& work) {
  try {
    work();
    return std::nullopt;
  } catch (const DiskError& error) {
    return error;
  }
}

/// An open file. Memory, offsets and sizes are whole pages. A sync may run beside a write.
class Handle {
 public:
  virtual ~Handle() = default;
  virtual std::uint64_t size() = 0;
  /// Returns how many bytes it read: fewer only at the end of the file.
  virtual std::size_t read(ByteSpan out, std::uint64_t offset) = 0;
  /// Writes the pieces end to end. A failure may leave any part of them.
  virtual void write(std::span<const ByteView> pieces, std::uint64_t offset) = 0;
  virtual void truncate(std::uint64_t size) = 0;
  virtual void sync() = 0;
};

enum class Access : std::uint8_t { read, write, create };

/// One folder. Every call blocks, is safe on many threads, and throws DiskError.
class Disk {
 public:
  virtual ~Disk() = default;
  /// Access::create also opens a file that exists.
  virtual std::unique_ptr<Handle> open(const std::string& name, Access access) = 0;
  /// Succeeds if there is no such file.
  virtual void remove(const std::string& name) = 0;
  virtual void rename(const std::string& from, const std::string& to) = 0;
  virtual std::vector<std::string> list() = 0;
  virtual void sync_folder() = 0;
  /// Changes with the folder's list of names, though perhaps not twice within a few milliseconds.
  virtual std::uint64_t folder_stamp() = 0;
  /// How many more bytes the store should take from the file system.
  virtual std::uint64_t free_bytes() = 0;
};

/// The real thing, with direct I/O where the file system allows it. Creates the folder if need be.
std::shared_ptr<Disk> open_disk(const std::filesystem::path& folder);

}  // namespace cairn::store
