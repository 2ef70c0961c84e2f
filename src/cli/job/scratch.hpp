// The folder in which a job's nodes on one host keep their data.
#pragma once

#include <filesystem>

#include "base/file.hpp"

namespace cairn::cli::job {

/// It is new, private, and locked while it lives. So a folder of its kind with no lock is a dead job's.
class Scratch {
 public:
  /// First deletes the dead ones that this user has left in `parent` on this host. Throws IoError.
  explicit Scratch(const std::filesystem::path& parent);
  Scratch(const Scratch&) = delete;
  ~Scratch();

  const std::filesystem::path& path() const { return path_; }
  std::uint64_t free_bytes() const;
  /// Whether its files take the host's memory.
  bool in_memory() const;

 private:
  std::filesystem::path path_;
  Descriptor lock_;
};

/// $TMPDIR, or /tmp.
inline std::filesystem::path temporary_folder() { return absolute(std::filesystem::temp_directory_path()); }

/// What this process's host, or its control group, may use.
std::uint64_t memory_bytes();

}  // namespace cairn::cli::job
