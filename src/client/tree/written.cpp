#include "client/tree/written.hpp"

#include <algorithm>
#include <list>

#include "base/limits.hpp"
#include "base/result.hpp"
#include "base/text.hpp"
#include "client/tree/digest.hpp"

namespace cairn::files {
namespace {

constexpr std::uint64_t least_written_piece_bytes = 16 * MiB;

/// They point into one array, which has each rank's in order.
template <class Pointer>
void sort_oldest_first(std::vector<Pointer>& writes) {
  std::ranges::sort(writes, {},
                    [](Pointer write) { return std::tuple(write->epoch, write->extent.rank, write); });
}

/// The bytes that one rank leaves in a range.
struct Left {
  Range range;
  const Write* write = nullptr;
  std::uint64_t skip = 0;

  std::string_view kept(Range part) const {
    return std::string_view(write->kept).substr(skip + part.offset - range.offset, part.size);
  }
  bool is_kept() const { return write->kept.size() == write->extent.bytes(); }
};

/// The first byte that both have, and that is not known to be the same in both. `b` does not start before
/// `a`.
std::optional<std::uint64_t> first_in_doubt(const Left& a, const Left& b) {
  if (a.range.end() <= b.range.offset) return std::nullopt;
  const Range shared{b.range.offset, std::min(a.range.end(), b.range.end()) - b.range.offset};
  if (a.write->appends || b.write->appends) return shared.offset;
  if (a.is_kept() && b.is_kept()) {
    const std::string_view bytes = a.kept(shared);
    const std::size_t same = std::ranges::mismatch(bytes, b.kept(shared)).in1 - bytes.begin();
    return same == bytes.size() ? std::nullopt : std::optional(shared.offset + same);
  }
  const auto shape = [](Extent extent) {
    extent.rank = 0;
    extent.at = 0;
    return extent.kind == Extent::Kind::truncation ? Extent{extent.kind} : extent;
  };
  const bool same = shape(a.write->extent) == shape(b.write->extent) && a.write->digest == b.write->digest;
  return same ? std::nullopt : std::optional(shared.offset);
}

// In any order of an epoch's calls, a byte ends up as some rank left it. So only those bytes have to agree.
void check_epoch(const Entry& file, Range range, std::span<const Write* const> writes,
                 std::span<const Extent> extents) {
  if (extents.front().rank == extents.back().rank) return;
  struct Rank {
    Sweep sweep;
    std::span<const Write* const> writes;
    Left next;
  };
  const auto starts_later = [](const Rank* a, const Rank* b) {
    return a->next.range.offset > b->next.range.offset;
  };
  std::list<Rank> ranks;
  std::priority_queue<Rank*, std::vector<Rank*>, decltype(starts_later)> queue;
  const auto advance = [&](Rank& rank) {
    const auto part = rank.sweep.next();
    if (!part) return;
    rank.next = {part->range, rank.writes[part->extent], part->skip};
    queue.push(&rank);
  };
  for (std::size_t first = 0, end = 0; first < extents.size(); first = end) {
    end = std::ranges::upper_bound(extents, extents[first].rank, {}, &Extent::rank) - extents.begin();
    advance(ranks.emplace_back(Rank{{extents.subspan(first, end - first), range}, writes.subspan(first)}));
  }
  // What reaches furthest has already agreed with all else that the next one overlaps.
  for (Left furthest; !queue.empty();) {
    Rank& rank = *queue.top();
    queue.pop();
    if (const auto byte = first_in_doubt(furthest, rank.next)) {
      fail(Errc::invalid,
           "ranks {} and {} both changed byte {} of {} in no known order; put a barrier or MPI_File_sync "
           "between "
           "their calls",
           furthest.write->extent.rank, rank.next.write->extent.rank, *byte, quote(file.path));
    }
    if (rank.next.range.end() > furthest.range.end()) furthest = rank.next;
    advance(rank);
  }
}

}  // namespace

// A large call is an array. So is a run of equal ones of middle size, and all the small ones between those.
void Log::note_call(std::size_t bytes) {
  const std::size_t last = std::exchange(last_call_bytes_, bytes);
  if (bytes >= 256 * KiB || (bytes != last && std::max(bytes, last) >= 16 * KiB))
    bounds_.push_back(size_ % log_block_bytes);
}

Write Log::write(std::uint64_t offset, ByteView bytes, std::uint64_t epoch) {
  if (offset > most_file_bytes - bytes.size())
    fail(Errc::invalid, "no file has room for {} bytes at offset {}", bytes.size(), offset);
  Write write{{.offset = offset, .length = bytes.size(), .rank = rank_, .at = size_}, epoch};
  // Each part is still in the cache for its digest.
  for (std::size_t done = 0; done < bytes.size(); done += log_block_bytes) {
    const ByteView part = bytes.subspan(done, std::min(bytes.size() - done, log_block_bytes));
    append(part);
    write.digest += digest_at(offset + done, part);
  }
  return write;
}

void Log::append(ByteView bytes) {
  open_block_.reserve(log_block_bytes);
  while (!bytes.empty()) {
    const ByteView part = bytes.first(std::min(bytes.size(), log_block_bytes - open_block_.size()));
    const bool whole = part.size() == log_block_bytes;
    if (!whole) open_block_.insert(open_block_.end(), part.begin(), part.end());
    if (whole || open_block_.size() == log_block_bytes) {
      put_(log_key(rank_, size_ / log_block_bytes), whole ? part : ByteView(open_block_),
           std::exchange(bounds_, {}));
      open_block_.clear();
    }
    size_ += part.size();
    bytes = bytes.subspan(part.size());
  }
}

Write Log::truncate(std::uint64_t size, std::uint64_t epoch) const {
  const std::uint64_t offset = std::min(size, most_file_bytes);
  return {
      {.kind = Extent::Kind::truncation, .offset = offset, .length = most_file_bytes - offset, .rank = rank_},
      epoch};
}

void Log::finish() {
  if (!open_block_.empty())
    put_(log_key(rank_, size_ / log_block_bytes), open_block_, std::exchange(bounds_, {}));
  open_block_ = {};
}

void fold(std::vector<Write>& writes, Write next) {
  if (next.extent.length == 0) return;
  const auto joins = [](Write& last, const Write& after) {
    if (last.epoch != after.epoch || !last.kept.empty() || !after.kept.empty() ||
        !absorb(last.extent, after.extent))
      return false;
    last.digest += after.digest;
    last.appends |= after.appends;
    return true;
  };
  if (writes.empty() || !joins(writes.back(), next)) return writes.push_back(std::move(next));
  while (writes.size() > 1 && joins(writes.end()[-2], writes.back())) writes.pop_back();
}

void sort_by_age(std::vector<Write>& writes) {
  std::vector<Write> unsorted = std::exchange(writes, {});
  std::vector<Write*> order;
  order.reserve(unsorted.size());
  for (Write& write : unsorted) order.push_back(&write);
  sort_oldest_first(order);
  for (Write* write : order) writes.push_back(std::move(*write));
}

Entry written_entry(std::string path, const Properties& properties, std::uint64_t size, std::uint32_t ranks) {
  return {.path = std::move(path),
          .properties = properties,
          .size = size,
          .piece_bytes = std::max(least_written_piece_bytes, divide_up(size, ranks)),
          .written = true};
}

std::vector<std::uint64_t> pieces_touched(const Entry& file, const Extent& extent) {
  std::vector<std::uint64_t> pieces;
  for (std::uint64_t at = 0; at < file.size; at = file.offset_of(pieces.back() + 1)) {
    const auto part = Sweep({&extent, 1}, {at, file.size - at}).next();
    if (!part) break;
    pieces.push_back(file.piece_at(part->range.offset));
  }
  return pieces;
}

void put_page(const PutBlock& put, const Entry& file, std::uint64_t piece, std::span<const Write> writes) {
  const Range range{file.offset_of(piece), file.size_of(piece)};
  std::vector<const Write*> touching;
  for (const Write& write : writes) {
    if (write.extent.touches(range)) touching.push_back(&write);
  }
  sort_oldest_first(touching);
  Page page;
  page.reserve(touching.size());
  for (const Write* write : touching) page.push_back(write->extent);
  for (std::size_t first = 0, end = 0; first < page.size(); first = end) {
    end = std::ranges::upper_bound(touching, touching[first]->epoch, {}, &Write::epoch) - touching.begin();
    check_epoch(file, range, std::span(touching).subspan(first), std::span(page).subspan(first, end - first));
  }
  const std::string bytes = encode_page(page);
  if (bytes.size() > most_page_bytes)
    fail(Errc::invalid, "{} was written in too many uneven calls: {} in one piece", quote(file.path),
         page.size());
  put(file.key_of(piece), bytes_of(bytes));
}

Entry put_file(const PutBlock& put, std::string path, const Properties& properties, ByteView bytes) {
  Entry entry{.path = std::move(path), .properties = properties, .size = bytes.size()};
  entry.digests.emplace(0, ContentDigest().add(bytes).value());
  put(entry.key_of(0), bytes);
  return entry;
}

void put_list(const PutBlock& put, std::uint32_t rank, VersionId version, std::vector<Entry> entries) {
  put(list_key(rank), bytes_of(encode_list({.version = version, .entries = std::move(entries)})));
}

}  // namespace cairn::files
