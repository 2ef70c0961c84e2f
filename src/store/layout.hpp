// The names and bytes of the buffer's files, as docs/formats/buffer.md gives them. No I/O.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/shard.hpp"

namespace cairn::store {

/// Every node has this folder, so its format also keeps out releases that would misread the catalog's
/// records.
constexpr std::uint32_t buffer_format = 4;

/// An empty file, whose name carries the folder's format.
std::string format_marker(std::uint32_t version = buffer_format);
std::optional<std::uint32_t> parse_format_marker(std::string_view name);

/// An empty file, which says that eviction took some of the transaction's shards.
std::string trimmed_marker(TxnId txn);
std::optional<TxnId> parse_trimmed_marker(std::string_view name);

/// An empty file, which says that the archive lacks some of the transaction, so none of it may be evicted.
std::string kept_marker(TxnId txn);
std::optional<TxnId> parse_kept_marker(std::string_view name);

/// Zeros, written and deleted to see whether a full file system has room again.
constexpr const char* probe_file = "probe";

struct FileName {
  TxnId txn = TxnId::none;
  std::uint64_t serial = 0;  ///< Rises with each new file in the folder.
  std::uint64_t salt = 0;    ///< Random. It ties the headers and the table to this file.
  bool staged = false;

  std::string text() const;
  static std::optional<FileName> parse(std::string_view name);
};

constexpr bool is_staged(const format::ShardId& id) { return id.index == format::staged_copy; }

/// Where a record lies in its file. The same 24 bytes serve in memory and in the file's table.
class Entry {
 public:
  Entry() = default;
  /// The length is at most limits::longest_segment_bytes.
  Entry(const format::ShardHeader& header, std::uint64_t offset);

  format::ShardId id(TxnId txn) const;
  std::uint32_t length() const { return length_and_index_ >> 8; }
  std::uint64_t offset() const { return std::uint64_t{page_} * page_bytes; }
  std::uint64_t end() const { return offset() + format::disk_bytes(length()); }

 private:
  std::uint32_t rank_ = 0;
  std::uint32_t nonce_ = 0;
  std::uint32_t pack_number_ = 0;
  std::uint32_t segment_offset_ = 0;
  std::uint32_t length_and_index_ = 0;
  std::uint32_t page_ = 0;
};

/// Turns a shard header into its stored form for one place in one file, or back. Bytes that were not
/// written as a header at that very place therefore never read as one.
void toggle_header_mask(ByteSpan record, const FileName& file, std::uint64_t offset);

/// Records as they go to the disk, end to end. Each one's first and last pages are copies, with the mask
/// and the padding; the pages between are its own.
struct StoredRecords {
  StoredRecords(std::vector<Buffer> records, const FileName& file, std::uint64_t offset);

  std::vector<ByteView> pieces;
  std::vector<Buffer> owners;
};

std::uint64_t table_bytes(std::uint64_t entries);
/// The pages that seal a file whose records end at `offset`.
Buffer encode_table(std::span<const Entry> entries, const FileName& file, std::uint64_t offset);
/// Where the table starts, if the file's last page ends one.
std::optional<std::uint64_t> find_table(ByteView last_page, const FileName& file, std::uint64_t file_bytes);
/// Nothing, if the table that find_table found is damaged.
std::optional<std::vector<Entry>> decode_table(ByteView table, const FileName& file, std::uint64_t offset);

}  // namespace cairn::store
