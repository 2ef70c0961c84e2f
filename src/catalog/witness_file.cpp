#include "catalog/witness_file.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/crc32c.hpp"
#include "base/serial.hpp"

namespace cairn::catalog {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view name_prefix = "cairn-witness-";
// A folder is also gone for a moment while a snapshot takes its place.
constexpr auto orphans_last = 10min;

/// A later release may read it, so see base/serial.hpp before changing it.
struct Contents {
  std::string folder;
  std::string owner;
  std::optional<std::string> value;
};

std::optional<Contents> contents_of(const Descriptor& file) {
  std::string bytes(2 * PATH_MAX, '\0');
  bytes.resize(read_at(file, std::as_writable_bytes(std::span(bytes)), 0));
  // The end of a longer one may follow it.
  auto contents = attempt([&] {
    serial::Reader in(bytes);
    return serial::decode<Contents>(in.take(in.varint()));
  });
  return contents.ok() ? std::optional(std::move(contents.value())) : std::nullopt;
}

/// Any user may have put anything under that name. Empty unless only this user can have written it.
Descriptor take_if_own(const fs::path& path) {
  const auto is_own = [](const struct stat& status) {
    return S_ISREG(status.st_mode) && status.st_uid == geteuid() && status.st_nlink == 1 &&
           (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
  };
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0 || !is_own(status)) return {};
  Descriptor file(::open(path.c_str(), O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  return file && fstat(file.get(), &status) == 0 && is_own(status) ? std::move(file) : Descriptor();
}

void delete_if_orphan(const fs::path& path) {
  std::error_code unknown;
  if (fs::file_time_type::clock::now() - last_write_time(path, unknown) < orphans_last) return;
  const Descriptor file = take_if_own(path);
  if (!file || flock(file.get(), LOCK_EX | LOCK_NB) != 0) return;
  const std::optional<Contents> contents = contents_of(file);
  if (!contents || fs::status(contents->folder, unknown).type() == fs::file_type::not_found)
    remove(path, unknown);
}

}  // namespace

WitnessFile::WitnessFile(const ClusterConfig& config, NodeId self, std::string_view subject,
                         const fs::path& memory)
    : folder_((absolute(config.nodes.at(self).folder) / "").lexically_normal()),
      owner_(fmt::format("{} {}", config.name, self)) {
  // A job's buffer ends with its processes.
  if (config.job) return;
  const std::string prefix =
      fmt::format("{}{}-{:08x}-", name_prefix, subject, crc32c(cairn::bytes_of(folder_)));
  if (const auto opened = attempt([&] { open(memory, prefix); }); !opened.ok())
    spdlog::warn("each restart of this node will count as a reboot: {}", opened.failure().message);
}

void WitnessFile::open(const fs::path& memory, const std::string& prefix) {
  if (struct statfs system{}; statfs(memory.c_str(), &system) != 0 || system.f_type != TMPFS_MAGIC)
    fail(Errc::io, "{} is not a tmpfs", memory.string());
  for (const fs::path& path : fs::directory_iterator(memory)) {
    const std::string name = path.filename();
    Descriptor file = name.starts_with(prefix) && !file_ ? take_if_own(path) : Descriptor();
    if (const auto contents = file ? contents_of(file) : std::nullopt;
        contents && contents->folder == folder_) {
      path_ = path;
      file_ = std::move(file);
      if (contents->owner == owner_) kept_ = contents->value;
    } else if (name.starts_with(name_prefix)) {
      delete_if_orphan(path);
    }
  }
  if (!file_) {
    // No other user can guess the name, and take it first.
    path_ = memory / (prefix + random_token(8));
    file_ = open_file(path_, O_RDWR | O_CREAT | O_EXCL);
    write_at(file_, cairn::bytes_of(serial::encode(serial::encode(Contents{folder_, owner_}))), 0);
  }
  flock(file_.get(), LOCK_SH);
}

void WitnessFile::keep(std::string value) {
  kept_ = std::move(value);
  if (!file_) return;
  const std::string bytes = serial::encode(serial::encode(Contents{folder_, owner_, kept_}));
  if (attempt([&] { write_at(file_, cairn::bytes_of(bytes), 0); }).ok()) return;
  // What it has would vouch for an old disk.
  unlink(path_.c_str());
  file_ = {};
}

}  // namespace cairn::catalog
