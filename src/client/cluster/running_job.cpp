#include "client/cluster/running_job.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "archive/call_thread.hpp"
#include "archive/names.hpp"
#include "base/crc32c.hpp"
#include "base/interrupt.hpp"
#include "client/cluster/protocol.hpp"
#include "client/cluster/session.hpp"

namespace cairn::client {
namespace {

namespace fs = std::filesystem;

constexpr const char* folder_start = "job-";
constexpr NodeId most_asked = 5;

// Any node will do. A buffer that is only between two coordinators must not be passed over for older
// versions.
bool answers(const ClientConfig& config, Millis wait) {
  Session session(config, 1);
  const auto nodes = static_cast<NodeId>(config.nodes.size());
  const NodeId first = session.contact();
  std::vector<std::future<Result<commit::ClusterMap>>> calls;
  calls.reserve(most_asked);
  for (NodeId turn = 0; turn < std::min(nodes, most_asked); ++turn)
    calls.push_back(
        session.links.start((first + turn) % nodes, Lane::small, protocol::GetMap{}, {wait, wait}));
  return std::ranges::any_of(calls, [](auto& call) { return await(call).ok(); });
}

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
  fs::path file = found.value();
  if (auto lives =
          attempt([&] { return answers(load_client_config(file), std::max<Millis>(timeout / 20, 1s)); });
      lives.ok() && lives.value())
    return file;
  std::fputs(
      "cairn: the buffer of this archive's last job does not answer, so only persisted versions are shown\n",
      stderr);
  return std::nullopt;
}

}  // namespace cairn::client
