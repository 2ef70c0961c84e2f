// Reads a bbolt file, in which etcd keeps what it has applied.
#pragma once

#include <functional>

#include "base/file.hpp"

namespace cairn::upgrade {

/// The file's last complete transaction. Methods throw Corrupt, or IoError.
class BoltFile {
 public:
  using Visit = std::function<void(std::string_view key, std::string_view value)>;

  /// Waits until no etcd has the file open: that of a killed node ends a moment after it.
  explicit BoltFile(const std::filesystem::path& path);

  /// Visits a top-level bucket's entries in order.
  void scan(std::string_view bucket, const Visit& visit) const;

 private:
  std::string read(std::uint64_t offset, std::uint64_t size) const;
  std::string read_page(std::uint64_t id) const;
  void scan_page(std::string_view page, const Visit& visit, int depth) const;

  Descriptor file_;
  std::uint64_t size_ = 0;
  std::uint64_t page_bytes_ = 0;
  std::uint64_t root_ = 0;
};

}  // namespace cairn::upgrade
