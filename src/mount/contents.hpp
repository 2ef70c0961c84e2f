// The files of one version, by path.
#pragma once

#include "client/tree/file_reader.hpp"

namespace cairn::mount {

/// A tree's list is held in memory. Other versions may have billions of keys, so those are looked up as
/// needed. Safe on many threads.
class Contents {
 public:
  Contents(const Version& version, std::shared_ptr<files::ChunkCache> cache);

  /// A hard link is given as its file, whose path is another.
  std::optional<files::Entry> find(const std::string& path) const;
  /// The first path in byte order that is not below `from`, if it starts with `prefix`.
  std::optional<std::string> first_path(const std::string& prefix, const std::string& from) const;

  const files::FileReader& reader() const { return reader_; }
  /// Roughly.
  std::size_t memory_bytes() const;

 private:
  const Version stored_;
  const files::FileReader reader_;
  std::optional<std::vector<files::Entry>> tree_;
};

}  // namespace cairn::mount
