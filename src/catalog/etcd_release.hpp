// Which releases of etcd the guard can rely on.
#pragma once

#include <filesystem>

namespace cairn::catalog {

/// Returns the program if it is an etcd that syncs each entry before applying it. Otherwise throws IoError.
std::filesystem::path checked_etcd(std::filesystem::path program);

}  // namespace cairn::catalog
