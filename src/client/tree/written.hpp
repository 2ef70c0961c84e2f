// Stores files that ranks write at any offsets. Each rank appends to its Log and folds the Writes of each
// file. At the end, it finishes its log and puts its list, and one rank puts each piece's page.
#pragma once

#include <cairn/cairn.hpp>

#include "base/buffer.hpp"
#include "client/tree/extents.hpp"

namespace cairn::files {

/// Puts an untyped block into a version, which must have no base.
using PutBlock = std::function<void(const std::string& key, ByteView bytes)>;
/// Puts a block of a log, with the offsets in it at which an array is likely to start or end.
using PutLogBlock =
    std::function<void(const std::string& key, ByteView bytes, std::vector<std::uint32_t> bounds)>;

/// One or more calls of one rank on one file. It is a record, so serial::encode can send it to another rank.
struct Write {
  Extent extent;
  std::uint64_t epoch = 0;   ///< A higher one came later. Within one, only a rank's own writes have an order.
  std::uint64_t digest = 0;  ///< Of the calls' offsets and bytes.
  std::string kept;          ///< All its bytes, or none. The caller sets it. Such a write is never folded.
  bool appends = false;      ///< The caller sets it. Its place was the file's end, so no other rank's can be.
};

/// All that one rank writes to the files of one version.
class Log {
 public:
  Log(std::uint32_t rank, PutLogBlock put) : rank_(rank), put_(std::move(put)) {}

  /// The next bytes are those of one of the program's calls. That helps only to compress them.
  void note_call(std::size_t bytes);
  /// The bytes are reusable on return. Throws Invalid if they would end beyond `most_file_bytes`.
  Write write(std::uint64_t offset, ByteView bytes, std::uint64_t epoch);
  Write truncate(std::uint64_t size, std::uint64_t epoch) const;
  /// Puts the last block. No write may follow.
  void finish();

 private:
  void append(ByteView bytes);

  std::uint32_t rank_;
  PutLogBlock put_;
  std::uint64_t size_ = 0;
  std::vector<std::byte> open_block_;
  std::vector<std::uint32_t> bounds_;  ///< In that block.
  std::size_t last_call_bytes_ = 0;
};

/// Adds to one rank's writes to one file. Even steps fold into rows, and even groups of rows into planes, so
/// a box of a 3-D array becomes one Write. Only the last ones change, and a write of no bytes is dropped.
void fold(std::vector<Write>& writes, Write next);

/// Sorts oldest first. Each rank's writes must already be in its own order.
void sort_by_age(std::vector<Write>& writes);

/// The list's entry of a written file. Its `pieces()` each need a page, even if nothing touches them.
Entry written_entry(std::string path, const Properties& properties, std::uint64_t size, std::uint32_t ranks);
/// The pieces whose pages need this extent.
std::vector<std::uint64_t> pieces_touched(const Entry& file, const Extent& extent);

/// Checks and puts a piece's page. `writes` are those of all ranks, each rank's in its own order; any that
/// miss the piece are ignored. Throws Invalid, naming file, byte and ranks, if two ranks leave bytes at one
/// place in one epoch that are not known to be equal. They are if both are kept and match, if both writes
/// came from the same calls with the same bytes, or if both are truncations, but never if one appends.
void put_page(const PutBlock& put, const Entry& file, std::uint64_t piece, std::span<const Write> writes);

/// Puts a file whole, as `save` would, and returns its entry.
Entry put_file(const PutBlock& put, std::string path, const Properties& properties, ByteView bytes);
/// Every rank puts one, if only an empty one. An entry may be in any of them, and folders are optional.
void put_list(const PutBlock& put, std::uint32_t rank, VersionId version, std::vector<Entry> entries);

}  // namespace cairn::files
