// Blocking file operations. Those that fail throw IoError, naming the file or the operation.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "base/buffer.hpp"

namespace cairn {

/// Owns a file descriptor, and closes it.
class Descriptor {
 public:
  Descriptor() = default;
  /// A negative number makes an empty Descriptor.
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  int get() const { return number_; }
  /// Leaves it open, for a new owner.
  void release() { number_ = -1; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_ = -1;
};

/// open(2) with O_CLOEXEC added.
Descriptor open_file(const std::filesystem::path& file, int flags, unsigned mode = 0600);

/// Fills `out` from `offset` on. Returns how many bytes it read: fewer only at the end of the file.
std::size_t read_at(const Descriptor& file, ByteSpan out, std::uint64_t offset);
/// Writes all of `bytes` at `offset`.
void write_at(const Descriptor& file, ByteView bytes, std::uint64_t offset);

std::string read_file(const std::filesystem::path& file);

/// Replaces the file, with mode 0600. A power cut leaves either the old contents or the new, and perhaps
/// a temporary file beside it, named after it with a random part and ".tmp".
void write_file_durably(const std::filesystem::path& file, std::string_view contents);

/// Creates the folder for its owner alone, and any missing parents as usual. One that exists is left as it
/// is. What it creates is durable.
void create_private_folder(const std::filesystem::path& folder);

/// NFS remembers which names a folder has and lacks, for up to a minute. This makes it ask its server again.
/// `path` is relative to the descriptor `from`, and may be empty.
void refresh_folder(int from, const std::string& path = "");

/// Makes the creations, renames and deletions in a folder durable.
void sync_folder(const std::filesystem::path& folder);

}  // namespace cairn
