#include "posix/unshared.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/serial.hpp"

namespace cairn::posix {
namespace {

namespace fs = std::filesystem;

/// NFS sends the bytes at the close, and only then does the name appear.
void put_whole(const fs::path& folder, std::uint64_t number, std::string_view bytes) {
  if (::mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) fail_errno("create " + folder.native());
  const fs::path part = folder / fmt::format(".{}", number);
  write_at(open_file(part, O_WRONLY | O_CREAT | O_EXCL), bytes_of(bytes), 0);
  fs::rename(part, folder / std::to_string(number));
}

}  // namespace

void Unshared::note(FileId file, const files::Write& write) {
  if (ranks_ == 1) return;
  const std::lock_guard lock(mutex_);
  files::fold(own_[file].writes,
              {write.extent, write.epoch, write.digest, write.kept.substr(0, head_bytes), write.appends});
  has_unposted_writes = true;
}

void Unshared::post() {
  const std::lock_guard lock(mutex_);
  for (auto& [file, posts] : own_) {
    if (posts.writes.empty()) continue;
    put_whole(stubs_.folder_of_posts(file, meetings_), posts.count++ * ranks_ + rank_,
              serial::encode(std::exchange(posts.writes, {})));
  }
  has_unposted_writes = false;
}

std::vector<Writes> Unshared::of_others(FileId file, files::Range range) {
  const std::lock_guard lock(mutex_);
  const fs::path folder = stubs_.folder_of_posts(file, meetings_);
  refresh_folder(AT_FDCWD, stubs_.private_folder());
  refresh_folder(AT_FDCWD, folder);
  std::error_code failed;
  fs::directory_iterator entries(folder, failed);
  if (failed && failed != std::errc::no_such_file_or_directory)
    fail(Errc::io, "cannot list {}: {}", folder.native(), failed.message());
  for (const auto& entry : entries) {
    const std::string leaf = entry.path().filename();
    if (leaf.starts_with('.')) continue;
    const std::uint64_t number = std::stoull(leaf);
    const std::uint32_t rank = number % ranks_;
    if (rank == rank_) continue;
    for (Posts& posts = seen_[file][rank]; posts.count <= number / ranks_; ++posts.count) {
      const std::string bytes = read_file(folder / std::to_string(posts.count * ranks_ + rank));
      std::ranges::move(serial::decode<Writes>(bytes), std::back_inserter(posts.writes));
    }
  }
  std::vector<Writes> near;
  for (const auto& [rank, posts] : seen_[file]) {
    std::ranges::copy_if(posts.writes, std::back_inserter(near.emplace_back()),
                         [&](const files::Write& write) { return write.extent.touches(range); });
  }
  return near;
}

void Unshared::start_afresh() {
  const std::lock_guard lock(mutex_);
  ++meetings_;
  own_.clear();
  seen_.clear();
  has_unposted_writes = false;
}

}  // namespace cairn::posix
