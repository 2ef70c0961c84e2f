#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace cairn {

/// The folders of this process's control groups for a controller such as "cpu", and of all above them. Which
/// files they have depends on the groups' version.
std::vector<std::filesystem::path> control_groups(const std::string& controller);

}  // namespace cairn
