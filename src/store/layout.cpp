#include "store/layout.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstring>

#include "base/crc32c.hpp"

namespace cairn::store {
namespace {

static_assert(std::endian::native == std::endian::little, "tables are stored as they lie in memory");
static_assert(sizeof(Entry) == 24 && std::is_trivially_copyable_v<Entry>);
static_assert(limits::longest_segment_bytes < (1U << 24), "an entry has 24 bits for the length");

/// The last bytes of a sealed file.
struct Trailer {
  std::uint64_t tag = 0;
  std::uint32_t entries = 0;
  std::uint32_t checksum = 0;  ///< Of all the table's bytes before this field.
};

std::uint64_t table_tag(const FileName& file, std::uint64_t offset) { return mix(mix(~file.salt) + offset); }

std::uint32_t table_checksum(ByteView table) {
  return crc32c(table.first(table.size() - sizeof(Trailer::checksum)));
}

Trailer trailer_of(ByteView pages) {
  Trailer trailer;
  std::memcpy(&trailer, pages.last(sizeof trailer).data(), sizeof trailer);
  return trailer;
}

/// The number at a position in a name, or 0. Callers print the name again to see whether it was exact.
std::uint64_t number_at(std::string_view name, std::size_t position, int base) {
  std::uint64_t value = 0;
  if (position < name.size()) std::from_chars(name.data() + position, name.data() + name.size(), value, base);
  return value;
}

}  // namespace

std::string format_marker(std::uint32_t version) { return fmt::format("format-{}", version); }

std::optional<std::uint32_t> parse_format_marker(std::string_view name) {
  const auto version = static_cast<std::uint32_t>(number_at(name, name.find('-') + 1, 10));
  return name == format_marker(version) ? std::optional(version) : std::nullopt;
}

std::string trimmed_marker(TxnId txn) { return fmt::format("{:016x}.trimmed", number_of(txn)); }

std::optional<TxnId> parse_trimmed_marker(std::string_view name) {
  const TxnId txn{number_at(name, 0, 16)};
  return name == trimmed_marker(txn) ? std::optional(txn) : std::nullopt;
}

std::string kept_marker(TxnId txn) { return fmt::format("{:016x}.kept", number_of(txn)); }

std::optional<TxnId> parse_kept_marker(std::string_view name) {
  const TxnId txn{number_at(name, 0, 16)};
  return name == kept_marker(txn) ? std::optional(txn) : std::nullopt;
}

std::string FileName::text() const {
  return fmt::format("{:016x}-{:016x}-{:016x}.{}", number_of(txn), serial, salt,
                     staged ? "staged" : "shards");
}

std::optional<FileName> FileName::parse(std::string_view name) {
  const FileName file{TxnId{number_at(name, 0, 16)}, number_at(name, 17, 16), number_at(name, 34, 16),
                      name.ends_with(".staged")};
  return name == file.text() ? std::optional(file) : std::nullopt;
}

Entry::Entry(const format::ShardHeader& header, std::uint64_t offset)
    : rank_(header.id.segment.pack.rank),
      nonce_(header.id.segment.pack.nonce),
      pack_number_(header.id.segment.pack.number),
      segment_offset_(header.id.segment.offset),
      length_and_index_((header.length << 8) | header.id.index),
      page_(offset / page_bytes) {}

format::ShardId Entry::id(TxnId txn) const {
  return {{{txn, rank_, nonce_, pack_number_}, segment_offset_},
          static_cast<std::uint8_t>(length_and_index_)};
}

void toggle_header_mask(ByteSpan record, const FileName& file, std::uint64_t offset) {
  for (std::size_t at = 0; at < format::shard_header_bytes; at += sizeof(std::uint64_t)) {
    std::uint64_t word = 0;
    std::memcpy(&word, &record[at], sizeof word);
    word ^= mix(mix(file.salt) + offset + at);
    std::memcpy(&record[at], &word, sizeof word);
  }
}

StoredRecords::StoredRecords(std::vector<Buffer> records, const FileName& file, std::uint64_t offset)
    : owners(std::move(records)) {
  const Buffer edges = Buffer::allocate(owners.size() * 2 * page_bytes);
  std::byte* next_edge = edges.data();
  const auto add_edge = [&](ByteView bytes) {
    const ByteSpan page(next_edge, page_bytes);
    next_edge += page_bytes;
    std::ranges::fill(std::ranges::copy(bytes, page.begin()).out, page.end(), std::byte{0});
    pieces.emplace_back(page);
    return page;
  };
  for (Buffer& record : owners) {
    if (reinterpret_cast<std::uintptr_t>(record.data()) % page_bytes != 0) record = Buffer::copy_of(record);
    const ByteView first = ByteView(record).first(std::min(record.size(), page_bytes));
    const ByteView rest = ByteView(record).subspan(first.size());
    const ByteView whole_pages = rest.first(rest.size() / page_bytes * page_bytes);
    toggle_header_mask(add_edge(first), file, offset);
    if (!whole_pages.empty()) pieces.push_back(whole_pages);
    if (rest.size() > whole_pages.size()) add_edge(rest.subspan(whole_pages.size()));
    offset += round_up(record.size(), page_bytes);
  }
  owners.push_back(edges);
}

std::uint64_t table_bytes(std::uint64_t entries) {
  return round_up(entries * sizeof(Entry) + sizeof(Trailer), page_bytes);
}

Buffer encode_table(std::span<const Entry> entries, const FileName& file, std::uint64_t offset) {
  Buffer table = Buffer::allocate(table_bytes(entries.size()));
  std::ranges::fill(table.span(), std::byte{0});
  std::ranges::copy(std::as_bytes(entries), table.data());
  Trailer trailer{table_tag(file, offset), static_cast<std::uint32_t>(entries.size())};
  std::byte* place = table.span().last(sizeof trailer).data();
  std::memcpy(place, &trailer, sizeof trailer);
  trailer.checksum = table_checksum(table);
  std::memcpy(place, &trailer, sizeof trailer);
  return table;
}

std::optional<std::uint64_t> find_table(ByteView last_page, const FileName& file, std::uint64_t file_bytes) {
  const Trailer trailer = trailer_of(last_page);
  const std::uint64_t bytes = table_bytes(trailer.entries);
  if (bytes > file_bytes || trailer.tag != table_tag(file, file_bytes - bytes)) return std::nullopt;
  return file_bytes - bytes;
}

std::optional<std::vector<Entry>> decode_table(ByteView table, const FileName& file, std::uint64_t offset) {
  const Trailer trailer = trailer_of(table);
  if (trailer.tag != table_tag(file, offset) || table.size() != table_bytes(trailer.entries) ||
      trailer.checksum != table_checksum(table)) {
    return std::nullopt;
  }
  std::vector<Entry> entries(trailer.entries);
  const ByteSpan out = std::as_writable_bytes(std::span(entries));
  std::ranges::copy(table.first(out.size()), out.begin());
  return entries;
}

}  // namespace cairn::store
