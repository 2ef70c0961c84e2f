// A tree of files, and the blocks that hold it in a version. docs/formats/files.md describes them.
#pragma once

#include <cairn/types.hpp>

#include <string_view>

namespace cairn::files {

/// Only an encoded list has `written_file`, which earlier releases refuse. Decoded, that is a `written` file.
enum class Kind : std::uint8_t { folder, file, symbolic_link, hard_link, written_file };

struct Time {
  std::int64_t seconds = 0;
  std::uint32_t nanoseconds = 0;
  bool operator==(const Time&) const = default;
};

Time time_at(std::chrono::nanoseconds since_1970);

struct Properties {
  std::uint32_t mode = 0;
  Time modified;
  Time accessed;
  /// Never restored. They decide whether a set-ID bit may be.
  std::uint32_t owner = 0;
  std::uint32_t group = 0;
};

struct Range {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint64_t end() const { return offset + size; }
  bool operator==(const Range&) const = default;
};

/// The size of each hole, by its offset.
using Holes = std::map<std::uint64_t, std::uint64_t>;
/// What is left of `range` between the holes, in order.
std::vector<Range> data_in(Range range, const Holes& holes);

/// A range of a file, which starts `skip` bytes into the block of a piece.
struct StoredRange {
  Range range;
  std::uint64_t piece = 0;
  std::uint64_t skip = 0;
};

struct Entry {
  std::string path;  ///< From the tree's top, which is "".
  Kind kind = Kind::file;
  std::optional<Properties>
      properties;  ///< None for a hard link, a block that was put, or a folder above one.
  std::uint64_t size = 0;
  std::string target;             ///< A symbolic link's text, or the first path of a hard link's file.
  std::uint64_t piece_bytes = 0;  ///< 0 if the file is one piece.
  std::map<std::uint64_t, std::string> digests;  ///< By piece.
  Holes holes;           ///< The blocks leave these out. None crosses the end of a piece.
  bool written = false;  ///< The block of each piece is a page, which says where the logs have its bytes.

  bool was_put() const { return kind == Kind::file && !properties && !written; }
  /// How many blocks hold its bytes. Only a file has any.
  std::uint64_t pieces() const;
  std::uint64_t offset_of(std::uint64_t piece) const { return piece * piece_bytes; }
  std::uint64_t piece_at(std::uint64_t offset) const { return piece_bytes == 0 ? 0 : offset / piece_bytes; }
  std::uint64_t size_of(std::uint64_t piece) const;
  /// The ranges whose bytes, end to end, are the piece's block.
  std::vector<Range> data_of(std::uint64_t piece) const;
  std::uint64_t stored_size_of(std::uint64_t piece) const;
  /// Whether the file is simply the block whose key is its path.
  bool stored_under_path() const;
  std::string key_of(std::uint64_t piece) const;
  /// Throws Invalid if the range passes the end.
  void check_range(Range range) const;
  /// Where the bytes of a range are, in order, unless the file is `written`. The rest of it is holes.
  std::vector<StoredRange> locate(Range range) const;
};

/// Selects paths of a tree.
struct Pattern {
  std::string glob;
  bool from_top = false;  ///< It is matched with whole paths only, and not with their last names too.
  bool folders_only = false;

  bool operator==(const Pattern&) const = default;
};

/// What one rank saved. A file in pieces is in the list of each rank that saved one of them.
struct List {
  VersionId version = 0;  ///< Tells a version's own lists from those that it inherited.
  bool per_rank = false;  ///< The tree's top holds a folder for each rank that had one of its own.
  std::vector<Entry> entries;
  std::vector<Pattern> excluded;    ///< In rank 0's list only, unless `per_rank`.
  std::uint32_t ranks_on_host = 0;  ///< With a folder on each host. 0 if it is not known.
};

std::string encode_list(List list);
/// Throws Corrupt.
List decode_list(std::string_view bytes);

constexpr std::string_view list_prefix = ".cairn/list/";
constexpr std::string_view piece_prefix = ".cairn/piece/";
constexpr std::string_view log_prefix = ".cairn/piece/log/";
/// Above the key of every log's block, and below all that follow.
constexpr std::string_view after_logs = ".cairn/piece/log/:";
constexpr std::uint64_t log_block_bytes = 1 << 20;
/// How the folder's name starts in which a restore works.
constexpr std::string_view staging_prefix = ".cairn-incomplete-";
/// How its name starts once the restore is complete, until every rank has seen that.
constexpr std::string_view record_prefix = ".cairn-restored-";
/// How the name of a folder starts into which a restore has moved what the version lacks.
constexpr std::string_view extra_prefix = ".cairn-extra-";

/// How the keys of a file's pieces start.
std::string pieces_of(std::string_view path);
/// An empty block of this key hides the link or folder that an inherited list has at that path.
inline std::string erased_key(std::string_view path) { return pieces_of(path) + "erased"; }
/// An empty block whose key goes on with the nanoseconds since 1970 says when a put replaced that file.
inline std::string put_time_prefix(std::string_view path) { return pieces_of(path) + "put"; }
std::string list_key(std::uint32_t rank);
std::string log_key(std::uint32_t rank, std::uint64_t block);
/// Whether the key is a list's or a piece's, rather than a path.
bool is_reserved(std::string_view key);
inline bool is_log(std::string_view key) { return key > log_prefix && key < after_logs; }
bool can_be_key(std::string_view path);
/// Why no restore could write a file of that path. Empty if one could.
std::string_view flaw_as_path(std::string_view key);

/// Where a rank's own folder is in the tree.
std::string folder_of_rank(std::uint32_t rank);
/// The rank in whose folder the path is, if it is in one.
std::optional<std::uint32_t> rank_of_path(std::string_view path);

std::string_view parent_of(std::string_view path);
std::string name_in_parent(std::string_view path);
std::string join(std::string_view folder, std::string_view name);

/// Searches entries that are in the byte order of their paths. Null if there is none.
const Entry* find(const std::vector<Entry>& entries, std::string_view path);

}  // namespace cairn::files
