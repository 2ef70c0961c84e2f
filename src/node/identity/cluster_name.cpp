#include "node/identity/cluster_name.hpp"

#include <spdlog/spdlog.h>

#include "catalog/sqlite_store.hpp"
#include "commit/ledger/ledger.hpp"
#include "node/common/sealed.hpp"
#include "node/identity/map_store.hpp"

namespace cairn::node {
namespace {

namespace fs = std::filesystem;

fs::path name_file(const fs::path& folder) { return folder / "cluster-name"; }

/// This also names the folders of releases up to 0.3.0, if they have had a seat.
ClusterName read_catalog(const fs::path& folder, commit::Ancestors& ancestors) {
  if (!exists(catalog::store_file(folder))) return {};
  const auto store = catalog::open_store(folder);
  const catalog::Page page = store->read(std::string(commit::cluster_key), 0);
  if (page.records.empty() || page.records.front().key != commit::cluster_key) return {};
  const auto cluster = commit::decode_stored<commit::ClusterRecord>(page.records.front().value.value());
  if (!cluster.founded) return {};
  ancestors = cluster.ancestors.value_or(commit::Ancestors());
  return {store->state().head.incarnation(), cluster.founding};
}

/// For a folder with no other name. A map of 0.3.0 or earlier shows at least that its cluster is as old.
ClusterName name_in_map(const fs::path& folder) {
  const auto map = read_sealed<commit::ClusterMap>(map_file(folder));
  return {static_cast<Incarnation>(map.stamp.term >> 32),
          map.founding == 0 ? some_odd_founding : map.founding};
}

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

FolderNames read_names(const NodeConfig& node, commit::Ancestors& ancestors) {
  FolderNames names;
  // What cannot be read twice is a failed disk, which the node reports as it starts.
  const auto add = [&](const fs::path& folder, const auto& read) {
    auto name = attempt([&] { return read(folder); });
    if (!name.ok()) name = attempt([&] { return read(folder); });
    if (name.ok() && name.value().founding != 0) names.try_emplace(name.value(), folder);
  };
  for (const fs::path& folder : folders_of(node)) add(folder, read_name);
  add(node.folder, [&](const fs::path& folder) { return read_catalog(folder, ancestors); });
  if (names.empty()) add(node.folder, name_in_map);
  return names;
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
