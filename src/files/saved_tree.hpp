// Any version, seen as a tree of files.
#pragma once

#include <cairn/cairn.hpp>

#include "files/tree.hpp"

namespace cairn::files {

struct SavedTree {
  /// In the byte order of their paths. A block that no list describes is a file without properties, whose
  /// path is its key and so may be anything.
  std::vector<Entry> entries;
  /// Pieces of no entry, as when a block was put in place of their file.
  std::vector<std::string> strays;
  bool per_rank = false;
  std::uint32_t ranks = 0;  ///< How many saved it.
};

/// Whether `save` wrote the version, or its base.
bool holds_tree(const Version& version);

/// A block that was put or erased on top of a saved tree replaces or removes that file; no entry of such a
/// version has digests. Throws Corrupt if a list names bytes that should be there and are not.
SavedTree load_tree(const Version& version);

/// Erases the pieces that `base` has of the files at these paths. Whoever puts or erases a path on a saved
/// tree must, or the old file would still show wherever no block hides it.
void erase_pieces(Transaction& transaction, const Version& base, const std::vector<std::string>& paths);

/// The entry that holds a file's bytes under any of its names. Null for a folder or a symbolic link.
const Entry* file_behind(const std::vector<Entry>& entries, const Entry& entry);

using Sink = std::function<void(const void* data, std::size_t size)>;
/// As Version::stream, whichever pieces the range is in.
void stream_file(const Version& version, const Entry& file, std::uint64_t offset,
                 std::optional<std::uint64_t> size, const Sink& sink);

/// As Version::list and Version::stream, but a saved file is one block under each of its names, and the
/// lists and pieces are not listed.
void list_files(const Version& version, std::string_view prefix,
                const std::function<void(const BlockInfo&)>& visit);
void stream_file(const Version& version, const std::string& path, std::uint64_t offset,
                 std::optional<std::uint64_t> size, const Sink& sink);

}  // namespace cairn::files
