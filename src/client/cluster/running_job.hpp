// Finds the buffer that `cairn job` runs on an archive.
#pragma once

#include <filesystem>
#include <map>

#include "base/config.hpp"
#include "base/ids.hpp"

namespace cairn::client {

/// Where that job keeps its configuration, which all its hosts must see: in a directory archive, or else
/// under the user's home. Only its user can open it.
std::filesystem::path job_folder(const ArchiveConfig& archive, Incarnation incarnation);
/// Those that are there. A killed job leaves its own.
std::map<Incarnation, std::filesystem::path> job_folders(const ArchiveConfig& archive);

/// In a job's folder, once its buffer serves and until its command has ended.
constexpr const char* job_client_file = "client.toml";

/// The client's file of this user's job that serves from the archive, if one does and answers.
std::optional<std::filesystem::path> find_running_job(const ArchiveConfig& archive, Millis timeout);

}  // namespace cairn::client
