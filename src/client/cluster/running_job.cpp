#include "client/cluster/running_job.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "archive/call_thread.hpp"
#include "archive/names.hpp"
#include "base/crc32c.hpp"
#include "client/cluster/session.hpp"

namespace cairn::client {
namespace {

namespace fs = std::filesystem;

constexpr const char* folder_start = "job-";
constexpr Millis answer_wait = 3s;

fs::path parent_of_folders(const ArchiveConfig& archive) {
  if (!archive.url.starts_with("s3://")) return archive.url;
  const char* home = std::getenv("HOME");
  if (home == nullptr || *home != '/') fail(Errc::invalid, "a job with an archive on S3 needs $HOME");
  const std::string url = archive.url.substr(0, archive.url.find_last_not_of('/') + 1);
  return fs::path(home) / ".cache/cairn" / fmt::format("{:08x}", crc32c(bytes_of(url)));
}

}  // namespace

fs::path job_folder(const ArchiveConfig& archive, Incarnation incarnation) {
  return parent_of_folders(archive) / fmt::format("{}{:010}", folder_start, incarnation);
}

std::map<Incarnation, fs::path> job_folders(const ArchiveConfig& archive) {
  std::map<Incarnation, fs::path> found;
  std::error_code absent;
  for (const fs::path& entry : fs::directory_iterator(parent_of_folders(archive), absent)) {
    const std::string name = entry.filename();
    if (!name.starts_with(folder_start)) continue;
    const auto number = static_cast<Incarnation>(archive::number_after(folder_start, name));
    struct stat about{};
    if (entry == job_folder(archive, number) && lstat(entry.c_str(), &about) == 0 && S_ISDIR(about.st_mode) &&
        about.st_uid == geteuid())
      found[number] = entry;
  }
  return found;
}

std::optional<fs::path> find_running_job(const ArchiveConfig& archive, Millis timeout) {
  // If the archive hangs, its next reader says so.
  auto found = attempt([&] {
    const archive::Patience patience{timeout};
    archive::Retrier effort(patience);
    return archive::CallThread(archive.url, effort).read([archive] {
      const auto folders = job_folders(archive);
      return folders.empty() ? fs::path() : fs::canonical(folders.rbegin()->second / job_client_file);
    });
  });
  if (!found.ok() || found.value().empty()) return std::nullopt;
  const fs::path file = found.value();
  const auto asked =
      attempt([&] { Session(load_client_config(file), 1).ask(commit::query::Health{}, {answer_wait}); });
  if (asked.ok()) return file;
  std::fputs(
      "cairn: the buffer of this archive's last job does not answer, so only persisted versions are shown\n",
      stderr);
  return std::nullopt;
}

}  // namespace cairn::client
