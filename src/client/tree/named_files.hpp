// Lets a version be read by the paths of its saved files, however they are stored.
#pragma once

#include <cairn/cairn.hpp>
#include "base/turns.hpp"
#include "client/tree/file_reader.hpp"

namespace cairn::files {

/// Most files are the block whose key is their path. This knows the others: files in pieces or with holes,
/// written files, further names of hard links, and paths that cannot be keys. It loads them at the first
/// need.
class NamedFiles {
 public:
  using Files = std::map<std::string, Entry, std::less<>>;

  /// `stored` shows the blocks as they are stored.
  NamedFiles(Version stored, std::shared_ptr<ChunkCache> cache)
      : stored_(std::move(stored)), reader_(stored_, std::move(cache)) {}

  /// By name. Null if the version holds no tree.
  const Files* all();
  /// Null unless it is one of those files.
  const Entry* find(std::string_view path);

  /// Does the requests, of which any may be for such a file.
  void read(const std::vector<ReadRequest>& requests);
  void read(const std::vector<BlockRequest>& requests);

 private:
  const Version stored_;
  const FileReader reader_;
  Turns loading_{"a signal handler looked at a version while the program was loading its list of files"};
  bool loaded_ = false;
  std::optional<Files> files_;
};

}  // namespace cairn::files
