// Any version, seen as a tree of files.
#pragma once

#include <cairn/cairn.hpp>

#include "client/tree/file_reader.hpp"

namespace cairn::files {

struct SavedTree {
  /// In the byte order of their paths. A block that no list describes is a file without properties, whose
  /// path is its key and so may be anything.
  std::vector<Entry> entries;
  /// Pieces of no entry, as when a block was put in place of their file.
  std::vector<std::string> strays;
  std::vector<std::vector<Pattern>> excluded;  ///< What each rank left out, if it has said so.
  std::vector<std::uint32_t> ranks_on_host;    ///< From each rank's list.
  bool per_rank = false;
  std::uint32_t ranks = 0;  ///< How many saved it.
};

/// Whether `save` or `exec` wrote the version, or its base.
bool holds_tree(const Version& version);

/// A block that was put or erased on top of a saved tree replaces or removes that file; no entry of such a
/// version has digests. Throws Corrupt if a list names bytes that should be there and are not.
SavedTree load_tree(const Version& version);

/// The entry that holds a file's bytes under any of its names. Null for a folder or a symbolic link.
const Entry* file_behind(const std::vector<Entry>& entries, const Entry& entry);

/// Passes on a range of a file in order, but for its holes. Throws Invalid if the range passes the end.
void stream_data(const Version& version, const Entry& file, Range range, const DataSink& sink);

}  // namespace cairn::files
