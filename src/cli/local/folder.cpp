#include "cli/local/folder.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <set>

#include "base/result.hpp"

namespace cairn::cli::local {
namespace {

namespace fs = std::filesystem;

bool is_node_name(const std::string& name) {
  return name.starts_with("node-") && name.find_first_not_of("0123456789", 5) == std::string::npos;
}

}  // namespace

Folder::Folder(const fs::path& dir)
    : dir_(fs::canonical(dir)), lock_(open_file(dir_, O_RDONLY | O_DIRECTORY)) {
  if (flock(lock_.get(), LOCK_EX) != 0) fail_errno("cannot lock " + dir_.string());
}

std::string Folder::node_name(NodeId node) { return fmt::format("node-{}", node); }

std::vector<Process> Folder::recorded_nodes() const {
  std::set<std::string> names;
  for (const fs::path& entry : fs::directory_iterator(dir_)) {
    if (is_node_name(entry.stem())) names.insert(entry.stem());
  }
  std::vector<Process> nodes;
  nodes.reserve(names.size());
  for (const std::string& name : names) nodes.emplace_back(dir_, name);
  return nodes;
}

bool Folder::holds_node_data() const {
  for (const fs::path& entry : fs::directory_iterator(dir_)) {
    if (is_node_name(entry.filename()) && is_directory(entry) && !is_empty(entry)) return true;
  }
  return false;
}

}  // namespace cairn::cli::local
