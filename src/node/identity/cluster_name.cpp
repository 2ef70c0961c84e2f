#include "node/identity/cluster_name.hpp"

#include <spdlog/spdlog.h>

#include "archive/incarnations.hpp"
#include "node/common/sealed.hpp"

namespace cairn::node {
namespace {

namespace fs = std::filesystem;

fs::path name_file(const fs::path& folder) { return folder / "cluster-name"; }

}  // namespace

LogOwner owner_of_log(archive::Archive& archive, const ClusterName& name, const archive::Patience& patience) {
  bool same = false;
  const auto look_at = [&](const archive::LogEntry& entry) {
    same |= entry.incarnation > 0 && name.fits(commit::parse_log_payload(entry.payload).founding);
  };
  const archive::Incarnations listed = archive::list_incarnations(archive, patience);
  const auto latest = archive::latest_entry(archive, listed, name.incarnation, 0, patience);
  if (!latest || latest->entry.incarnation == 0) return LogOwner::none;
  look_at(latest->entry);
  if (same) return LogOwner::same;
  // A catalog that is being recovered may still have the founding of the one before.
  for (const auto& [incarnation, position] : listed.heads) {
    if (const auto head = archive::read_head(archive, listed, incarnation, 0, patience)) look_at(head->entry);
  }
  if (!same && latest->entry.incarnation > name.incarnation) return LogOwner::later;
  // With no head, the latest entry was found by a listing, which may have omitted later ones.
  if (!same && latest->entry.incarnation < name.incarnation)
    archive::scan_log(archive, latest->position + 1, patience, look_at, [](std::uint64_t) {});
  return same ? LogOwner::same : LogOwner::other;
}

std::vector<fs::path> folders_of(const NodeConfig& node) {
  std::vector<fs::path> folders = node.disks;
  folders.insert(folders.begin(), node.folder);
  return folders;
}

ClusterName read_name(const fs::path& folder) {
  if (std::error_code unreadable; !exists(name_file(folder), unreadable)) return {};
  auto name = attempt([&] { return read_sealed<ClusterName>(name_file(folder)); });
  return name.code() == Errc::corrupt ? ClusterName{} : name.value();
}

void write_name(const NodeConfig& node, const ClusterName& name) {
  for (const fs::path& folder : folders_of(node)) {
    const auto written = attempt([&] {
      if (read_name(folder) != name) write_file_durably(name_file(folder), seal(name));
    });
    if (!written.ok())
      spdlog::warn("a folder cannot be given the cluster's name: {}", written.failure().message);
  }
}

}  // namespace cairn::node
