#include "base/control_groups.hpp"

#include <algorithm>
#include <fstream>

namespace cairn {

std::vector<std::filesystem::path> control_groups(const std::string& controller) {
  std::vector<std::filesystem::path> folders;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const std::size_t path = line.find(":/") + 1;
    std::string controllers = line.substr(0, path);
    std::ranges::replace(controllers, ',', ':');
    const bool unified = controllers == "0::";
    if (!unified && controllers.find(":" + controller + ":") == std::string::npos) continue;
    const std::string root = unified ? "/sys/fs/cgroup" : "/sys/fs/cgroup/" + controller;
    for (std::filesystem::path group = line.substr(path);; group = group.parent_path()) {
      folders.emplace_back(root + group.string());
      if (!group.has_relative_path()) break;
    }
  }
  return folders;
}

}  // namespace cairn
