#include "format/entry.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/serial.hpp"
#include "format/array/box_key.hpp"
#include "format/prefix.hpp"

namespace cairn::format {
namespace {

constexpr char prefix_erasure_kind = '!';
constexpr char block_kind = 'b';
constexpr char extent_kind = 'e';
constexpr char segment_kind = 's';
constexpr char writer_kind = 'w';
constexpr char borrowed_kind = 'x';

template <class Number>
void append_big_endian(std::string& key, Number value) {
  for (int shift = 8 * sizeof value - 8; shift >= 0; shift -= 8)
    key.push_back(static_cast<char>(value >> shift));
}

void check(const Extent& extent) {
  const std::uint64_t stored = std::accumulate(extent.frames.begin(), extent.frames.end(), std::uint64_t{0});
  const bool frames_fit = extent.length > 0 && (extent.frames.size() == 1) == (extent.frame_bytes == 0) &&
                          std::uint64_t{extent.skip} + extent.first_bytes() <= limits::wide_frame_bytes &&
                          divide_up(extent.length, extent.first_bytes()) == extent.frames.size();
  if (!extent.segment.valid() || !frames_fit || std::ranges::count(extent.frames, 0) > 0 ||
      extent.offset + stored > extent.segment.length) {
    fail(Errc::corrupt, "an index entry points outside its segment");
  }
}

void put_fixed(char*& out, std::uint32_t value, int bytes) {
  for (; bytes > 0; --bytes, value >>= 8) *out++ = static_cast<char>(value);
}

std::uint32_t get_fixed(serial::Reader& in, int bytes) {
  std::uint32_t value = 0;
  for (int byte = 0; byte < bytes; ++byte)
    value |= std::uint32_t{static_cast<std::uint8_t>(in.take(1)[0])} << 8 * byte;
  return value;
}

std::size_t room_for(const Extent& extent) {
  return (13 + extent.frames.size()) * serial::most_varint_bytes<std::uint64_t>;
}

// Neighbouring keys can come from any ranks. So all that they still have in common comes first, where it
// compresses to one repeat, and the rest takes no more bytes than it needs.
char* put_extent(char* out, const Extent& extent) {
  static_assert(limits::longest_segment_bytes < 1U << 24);
  const auto& [id, length, placement] = extent.segment;
  const auto put = [&](auto... numbers) {
    ((out = serial::write_varint(out, static_cast<std::uint64_t>(numbers))), ...);
  };
  put(extent.length, extent.frame_bytes, extent.frames.size(), id.pack.txn, placement.slots, extent.skip);
  put(id.pack.rank, id.pack.number, placement.group);
  put_fixed(out, id.pack.nonce, 4);
  put_fixed(out, id.offset, 4);
  put_fixed(out, length, 3);
  put_fixed(out, extent.offset, 3);
  for (const std::uint32_t frame : extent.frames) put(frame);
  return out;
}

Extent get_extent(serial::Reader& in) {
  Extent extent;
  auto& [id, length, placement] = extent.segment;
  const auto get = [&](auto&... numbers) { (serial::get(in, numbers), ...); };
  get(extent.length, extent.frame_bytes);
  extent.frames.resize(in.varint(extent_frames));
  get(id.pack.txn, placement.slots, extent.skip, id.pack.rank, id.pack.number, placement.group);
  id.pack.nonce = get_fixed(in, 4);
  id.offset = get_fixed(in, 4);
  length = get_fixed(in, 3);
  extent.offset = get_fixed(in, 3);
  for (std::uint32_t& frame : extent.frames) get(frame);
  check(extent);
  return extent;
}

FrameRef frames_of(const Extent& extent) {
  return {extent.segment, extent.offset, std::reduce(extent.frames.begin(), extent.frames.end())};
}

void check_end(const serial::Reader& in) {
  if (!in.done()) fail(Errc::corrupt, "an index entry has bytes after its end");
}

std::string with_place(std::string key, const SegmentId& id) {
  for (const std::uint32_t part : {id.pack.rank, id.pack.nonce, id.pack.number, id.offset}) {
    append_big_endian(key, part);
  }
  return key;
}

SegmentRef parse_segment(std::string_view value) {
  const auto segment = serial::decode<SegmentRef>(value);
  if (!segment.valid()) fail(Errc::corrupt, "the segment table names an impossible segment");
  return segment;
}

void visit_between(const IndexReader& index, std::string from, std::string to, const SegmentVisitor& visit) {
  for (const auto table = index.scan(std::move(from), std::move(to)); table->next();)
    visit(parse_segment(table->value()));
}

/// How much of a segment's key names its pack.
std::size_t pack_key_bytes(std::string_view key) { return key.size() - sizeof(SegmentId::offset); }

/// `model` is any key of the table.
void visit_table(const IndexReader& index, std::string_view model, Stretch stretch,
                 const SegmentVisitor& visit) {
  const std::string kind(model.substr(0, 1));
  const auto [from, to] = index.bounds(kind, prefix_end(kind), stretch);
  visit_between(index, from.substr(0, pack_key_bytes(model)), to.substr(0, pack_key_bytes(model)), visit);
}

}  // namespace

std::string block_key(std::string_view key) { return std::string(1, block_kind).append(key); }

std::optional<std::string_view> block_named_by(std::string_view index_key) {
  if (!index_key.starts_with(block_kind)) return std::nullopt;
  return index_key.substr(1);
}

std::string extent_key(std::string_view key, std::uint64_t end) {
  std::string index_key = std::string(1, extent_kind).append(key).append(1, '\0');
  append_big_endian(index_key, end);
  return index_key;
}

std::uint64_t extent_end(std::string_view index_key) {
  std::uint64_t end = 0;
  if (index_key.size() < sizeof end) fail(Errc::corrupt, "an index key is cut short");
  for (const char byte : index_key.substr(index_key.size() - sizeof end)) {
    end = end << 8 | static_cast<std::uint8_t>(byte);
  }
  return end;
}

std::string segment_key(const SegmentId& id) { return with_place(std::string(1, segment_kind), id); }

std::string borrowed_key(const SegmentId& id) {
  std::string key(1, borrowed_kind);
  append_big_endian(key, number_of(id.pack.txn));
  return with_place(std::move(key), id);
}

std::string prefix_erasure_key(std::string_view prefix) {
  return std::string(1, prefix_erasure_kind).append(prefix);
}

std::string range_bound(std::string_view index_key) {
  if (const auto key = parse_array_key(index_key)) return std::string(key->box_key);
  constexpr std::size_t end_bytes = sizeof(std::uint64_t);
  std::string bound(index_key);
  if (bound.starts_with(extent_kind) && bound.size() > end_bytes)
    bound.replace(bound.size() - end_bytes, end_bytes, end_bytes, '\0');
  return bound;
}

std::string writer_key(std::uint32_t rank) {
  std::string key(1, writer_kind);
  append_big_endian(key, rank);
  return key;
}

std::string prefix_end(std::string prefix) {
  while (prefix.back() == '\xff') prefix.pop_back();
  prefix.back() = static_cast<char>(static_cast<std::uint8_t>(prefix.back()) + 1);
  return prefix;
}

std::string encode_layout(const Layout& layout) {
  std::string value = serial::encode(layout);
  // Most entries spare the byte that would say that there are no fields. The first is the layout's length.
  if (layout.fields.empty()) {
    value.pop_back();
    --value.front();
  }
  return value;
}

std::string_view BlockEncoder::encode(std::string_view layout, std::uint32_t rank, std::uint64_t size,
                                      const Extent* first) {
  const std::size_t room = layout.size() + 2 * serial::most_varint_bytes<std::uint64_t> +
                           (first != nullptr ? room_for(*first) : 0);
  if (room_.size() < room) room_.resize(room);
  char* const out = serial::write_varint(copy_short(layout, room_.data()), size);
  return {room_.data(), first != nullptr ? put_extent(out, *first) : serial::write_varint(out, rank)};
}

std::string encode_block(const BlockEntry& entry) {
  return std::string(BlockEncoder().encode(encode_layout(entry.layout), entry.rank, entry.size,
                                           entry.first ? &*entry.first : nullptr));
}

std::string encode_extent(const Extent& extent) {
  std::string value(room_for(extent), '\0');
  return {value.data(), put_extent(value.data(), extent)};
}

BlockEntry parse_block(std::string_view value) {
  serial::Reader in(value);
  BlockEntry entry;
  serial::get(in, entry.layout);
  serial::get(in, entry.size);
  if (entry.size > 0) {
    entry.first = get_extent(in);
    entry.rank = entry.first->segment.id.pack.rank;
  } else {
    serial::get(in, entry.rank);
  }
  check_end(in);
  if (!is_known(entry.layout.type) || (entry.first && entry.first->length > entry.size)) {
    fail(Errc::corrupt, "a block's index entry makes no sense");
  }
  return entry;
}

Extent parse_extent(std::string_view value) {
  serial::Reader in(value);
  Extent extent = get_extent(in);
  check_end(in);
  return extent;
}

Contents contents_of(std::string_view index_key, std::string_view value) {
  const auto of_array = parse_array_key(index_key);
  if (of_array ? of_array->role == Role::extent : index_key.starts_with(extent_kind))
    return {.frames = frames_of(parse_extent(value))};
  if (of_array ? of_array->role != Role::box : !index_key.starts_with(block_kind)) return {};
  const BlockEntry entry = parse_block(value);
  return {1, entry.size, entry.first ? std::optional(frames_of(*entry.first)) : std::nullopt};
}

std::optional<SegmentRef> segment_named_by(std::string_view index_key, std::string_view value) {
  return index_key.starts_with(segment_kind) ? std::optional(parse_segment(value)) : std::nullopt;
}

std::optional<SegmentRef> borrowed_named_by(std::string_view index_key, std::string_view value) {
  return index_key.starts_with(borrowed_kind) ? std::optional(parse_segment(value)) : std::nullopt;
}

void visit_borrowed(const IndexReader& index, const SegmentVisitor& visit, Stretch stretch) {
  visit_table(index, borrowed_key({}), stretch, visit);
}

void visit_borrowed(const IndexReader& index, const SegmentVisitor& visit, const PackId& first,
                    const PackId& last) {
  const std::string end = borrowed_key({last});
  visit_between(index, borrowed_key({first}), prefix_end(end.substr(0, pack_key_bytes(end))), visit);
}

void visit_page_segments(const IndexReader& index, const SegmentVisitor& visit) {
  std::set<SegmentRef> pages;
  index.visit_pages([&](const FrameRef& page) { pages.insert(page.segment); });
  for (const SegmentRef& segment : pages) visit(segment);
}

void visit_segments(const IndexReader& index, const SegmentVisitor& visit, Stretch stretch) {
  visit_table(index, segment_key({}), stretch, visit);
  if (stretch.number == 0) visit_page_segments(index, visit);
}

}  // namespace cairn::format
