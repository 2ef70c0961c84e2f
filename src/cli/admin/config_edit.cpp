#include "cli/admin/config_edit.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>

#include <regex>

#include "base/file_rights.hpp"
#include "base/result.hpp"

namespace cairn::cli {
namespace {

namespace fs = std::filesystem;

fs::path draft_of(const fs::path& file) { return fs::canonical(file).string() + ".new"; }

/// The file itself cannot carry the lock, as each change replaces it.
Descriptor lock_edits(const fs::path& file) {
  Descriptor lock = open_file(fs::canonical(file).string() + ".lock", O_WRONLY | O_CREAT);
  // One that root has made must open for the file's owner too.
  struct stat owned{};
  if (stat(file.c_str(), &owned) != 0 || fchown(lock.get(), owned.st_uid, owned.st_gid) != 0 ||
      flock(lock.get(), LOCK_EX) != 0)
    fail_errno("cannot lock " + file.string());
  return lock;
}

/// `check` gets a draft beside the file, where relative paths mean the same.
void rewrite(const fs::path& name, const std::string& text,
             const std::function<void(const fs::path&)>& check) {
  const fs::path file = fs::canonical(name);
  const fs::path draft = draft_of(file);
  write_file_durably(draft, text);
  try {
    struct stat old{};
    if (stat(file.c_str(), &old) != 0 || chown(draft.c_str(), old.st_uid, old.st_gid) != 0 ||
        !copy_rights(file, open_file(draft, O_RDONLY))) {
      fail_errno("cannot keep the owner and rights of " + file.string());
    }
    if (const auto checked = attempt([&] { check(draft); }); !checked.ok()) {
      raise({checked.code(),
             boost::replace_all_copy(checked.failure().message, draft.string(), file.string())});
    }
    fs::rename(draft, file);
  } catch (...) {
    fs::remove(draft);
    throw;
  }
  sync_folder(file.parent_path());
}

// A client.toml with other addresses is for another network or another cluster, and stays as it is.
void update_client_file(const fs::path& cluster_file, const std::vector<Address>& before) {
  const fs::path file = cluster_file.parent_path() / "client.toml";
  if (!exists(file)) return;
  std::string text = read_file(file);
  const std::string old_list = to_toml(before);
  const std::size_t at = text.find(old_list);
  if (at == std::string::npos) return;
  text.replace(at, old_list.size(), to_toml(load_client_config(cluster_file).nodes));
  rewrite(file, text, load_client_config);
}

}  // namespace

void append_node(const fs::path& cluster_file, const NodeConfig& node, const std::function<void()>& agreed) {
  const Descriptor lock = lock_edits(cluster_file);
  const std::vector<Address> before = load_client_config(cluster_file).nodes;
  rewrite(cluster_file, read_file(cluster_file) + "\n" + to_toml(node), [&](const fs::path& draft) {
    load_cluster_config(draft);
    agreed();
  });
  update_client_file(cluster_file, before);
}

bool finish_append(const fs::path& cluster_file, const Membership& members) {
  const fs::path draft = draft_of(cluster_file);
  if (!exists(draft)) return false;
  const Descriptor lock = lock_edits(cluster_file);
  const std::vector<Address> before = load_client_config(cluster_file).nodes;
  if (members.size() <= before.size() || !exists(draft)) return false;
  const std::string text = read_file(draft);
  if (!text.starts_with(read_file(cluster_file)) ||
      load_cluster_config(draft).nodes.back().address != members[before.size()].address)
    return false;
  rewrite(cluster_file, text, load_cluster_config);
  update_client_file(cluster_file, before);
  return true;
}

std::vector<NodeId> mark_retired(const fs::path& cluster_file, const Membership& members) {
  const ClusterConfig config = load_cluster_config(cluster_file);
  std::vector<NodeId> due;
  for (NodeId node = 0; node < std::min(members.size(), config.nodes.size()); ++node) {
    if (members[node].retired() && !config.nodes[node].retired) due.push_back(node);
  }
  if (due.empty()) return due;

  const Descriptor lock = lock_edits(cluster_file);
  const std::regex heading(R"(\s*\[\[\s*node\s*\]\]\s*(#[^\n]*)?)");
  const std::regex setting(R"(\s*["']?retired["']?\s*=[^\n]*)");
  std::istringstream lines(read_file(cluster_file));
  std::string text;
  NodeId next = 0;
  bool marked = false;
  for (std::string line; std::getline(lines, line);) {
    if (!marked || !std::regex_match(line, setting)) text += line + "\n";
    if (!std::regex_match(line, heading)) continue;
    marked = std::ranges::count(due, next++) > 0;
    if (marked) text += "retired = true\n";
  }
  const std::vector<Address> before = load_client_config(cluster_file).nodes;
  if (next != before.size())
    fail(Errc::invalid, "add `retired = true` to node {} in {} by hand", due.front(), cluster_file.string());
  rewrite(cluster_file, text, load_cluster_config);
  update_client_file(cluster_file, before);
  return due;
}

}  // namespace cairn::cli
