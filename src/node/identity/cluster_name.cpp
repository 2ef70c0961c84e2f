#include "node/identity/cluster_name.hpp"

#include <spdlog/spdlog.h>

#include "node/common/sealed.hpp"

namespace cairn::node {
namespace {

namespace fs = std::filesystem;

fs::path name_file(const fs::path& folder) { return folder / "cluster-name"; }

}  // namespace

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
