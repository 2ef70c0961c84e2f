#include "base/file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <vector>

#include "base/ids.hpp"
#include "base/result.hpp"

namespace cairn {
namespace {

/// Keeps errno safe from the allocations that building the message takes.
[[noreturn]] void fail_on(const char* action, const std::filesystem::path& file) {
  const int error = errno;
  const std::string what = fmt::format("cannot {} {}", action, file.string());
  errno = error;
  fail_errno(what);
}

/// False, with errno set, if it could not.
bool write_all(const Descriptor& file, ByteView bytes, std::uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t count = ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return false;
    bytes = bytes.subspan(count);
    offset += count;
  }
  return true;
}

}  // namespace

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

Descriptor open_file(const std::filesystem::path& file, int flags, unsigned mode) {
  Descriptor opened(::open(file.c_str(), flags | O_CLOEXEC, mode));
  if (!opened) fail_on("open", file);
  return opened;
}

std::size_t read_at(const Descriptor& file, ByteSpan out, std::uint64_t offset) {
  std::size_t filled = 0;
  while (filled < out.size()) {
    const ssize_t count =
        ::pread(file.get(), out.data() + filled, out.size() - filled, static_cast<off_t>(offset + filled));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) fail_errno("cannot read a file");
    if (count == 0) break;
    filled += count;
  }
  return filled;
}

void write_at(const Descriptor& file, ByteView bytes, std::uint64_t offset) {
  if (!write_all(file, bytes, offset)) fail_errno("cannot write a file");
}

std::string read_file(const std::filesystem::path& file) {
  const Descriptor opened = open_file(file, O_RDONLY);
  std::string contents;
  std::array<char, 4 * page_bytes> piece;
  for (;;) {
    const ssize_t count = ::read(opened.get(), piece.data(), piece.size());
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) fail_on("read", file);
    if (count == 0) return contents;
    contents.append(piece.data(), count);
  }
}

void write_file_durably(const std::filesystem::path& file, std::string_view contents) {
  const std::filesystem::path temporary = fmt::format("{}.{}.tmp", file.string(), random_token(4));
  const Descriptor opened = open_file(temporary, O_WRONLY | O_CREAT | O_EXCL);
  try {
    if (!write_all(opened, bytes_of(contents), 0) || ::fsync(opened.get()) != 0) fail_on("write", file);
    if (std::rename(temporary.c_str(), file.c_str()) != 0) fail_on("replace", file);
  } catch (...) {
    ::unlink(temporary.c_str());
    throw;
  }
  sync_folder(file.has_parent_path() ? file.parent_path() : ".");
}

void create_private_folder(const std::filesystem::path& folder) {
  std::error_code error;
  std::vector<std::filesystem::path> parents;  // Of the folders that are yet to be made.
  for (auto above = absolute(folder); !exists(above, error) && above.has_relative_path();)
    parents.push_back(above = above.parent_path());
  if (create_directories(folder, error)) permissions(folder, std::filesystem::perms::owner_all, error);
  if (error) fail(Errc::io, "cannot create the folder '{}': {}", folder.string(), error.message());
  for (const auto& parent : parents) sync_folder(parent);
}

void refresh_folder(int from, const std::string& path) {
  // Whatever is wrong with the folder shows in the call that follows.
  struct statx about{};
  ::statx(from, path.c_str(), AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_MTIME, &about);
}

void sync_folder(const std::filesystem::path& folder) {
  const Descriptor opened = open_file(folder, O_RDONLY | O_DIRECTORY);
  if (::fsync(opened.get()) != 0) fail_on("sync", folder);
}

}  // namespace cairn
