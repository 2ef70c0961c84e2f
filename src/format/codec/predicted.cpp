#include "format/codec/predicted.hpp"

#include <atomic>
#include <cstdlib>
#include <new>

#include "base/per_thread.hpp"
#include "format/codec/packing.hpp"
#include "format/codec/predictor.hpp"
#include "format/fixed.hpp"

namespace cairn::format::codec {
namespace {

constexpr std::size_t header_bytes = 20;
constexpr std::size_t tile_header_bytes = 3;  ///< At most: the predictor, the shift, a guess for lengths.
constexpr std::size_t most_elements = limits::frame_bytes;
constexpr std::size_t most_side_bytes = most_elements + most_elements / tile_elements * tile_header_bytes;

/// Zeroed memory in which `Before` bytes lie before the start. calloc leaves its pages untouched, so only
/// those that are written take room.
template <std::size_t Before, std::size_t Size>
class Area {
 public:
  Area() : memory_(static_cast<std::byte*>(std::calloc(1, Before + Size + alignment)), std::free) {
    if (!memory_) throw std::bad_alloc();
  }
  template <class T>
  T* start() const {
    std::byte* earliest = memory_.get() + Before;
    return reinterpret_cast<T*>(earliest + -reinterpret_cast<std::uintptr_t>(earliest) % alignment);
  }

 private:
  static constexpr std::size_t alignment = 64;
  std::unique_ptr<std::byte, decltype(&std::free)> memory_;
};

/// Working on a copy of the frame, with zeros before it and slack after, frees the loops of edge cases.
struct Workspace {
  Area<2 * limits::frame_bytes + 8 * lanes, limits::frame_bytes> value_area;
  Area<most_elements, most_elements> length_area;
  Area<0, most_side_bytes + tile_header_bytes + tile_elements> side_area;
  Area<0, limits::frame_bytes + 8 * (lanes + tile_elements) + bit_slack_bytes> bit_area;

  std::byte* const values = value_area.start<std::byte>();
  std::uint8_t* const lengths = length_area.start<std::uint8_t>();
  std::uint8_t* const side = side_area.start<std::uint8_t>();
  std::byte* const bits = bit_area.start<std::byte>();
};

/// Each version has a new thread. Clearing its workspace would cost 450 page faults, so one is handed on.
class HeldWorkspace {
 public:
  HeldWorkspace() : space_(spare.exchange(nullptr)) {
    if (space_ == nullptr) space_ = new Workspace;
  }
  HeldWorkspace(const HeldWorkspace&) = delete;
  ~HeldWorkspace() { delete spare.exchange(space_); }

  const Workspace& operator*() const { return *space_; }

 private:
  static inline std::atomic<Workspace*> spare = nullptr;
  Workspace* space_;
};

/// A frame in the workspace.
struct Job {
  Grid grid;
  Packing packing = Packing::groups;
  std::size_t count = 0;  ///< Elements, padded to a multiple of `lanes`.
  std::uint32_t bits_bytes = 0;
  std::uint32_t side_bytes = 0;
};

template <class U>
CAIRN_KERNEL inline void encode_tiles(Job& job, const Workspace& space) {
  const Grid grid = job.grid;
  const bool hurried = job.packing == Packing::groups;
  std::array<std::uint32_t, predictors> scores{};
  int predictor = 0;
  alignas(64) U buffer[lanes + tile_elements];
  U* const tile = buffer + lanes;
  std::uint8_t* side = space.side;
  std::byte* bits = space.bits;
  for (std::size_t start = 0; start < job.count; start += tile_elements) {
    const U* values = reinterpret_cast<const U*>(space.values) + start;
    const std::size_t count = std::min(tile_elements, job.count - start);

    if (!hurried || start < 4 * tile_elements || start / tile_elements % 2 == 0) {
      // A small sample is noisy, so the tiles before keep part of their say.
      const auto costs = sample_costs(values, count, hurried ? tile_elements : tile_elements / 4, grid);
      std::uint32_t lowest = UINT32_MAX;
      for (std::uint32_t i = 0; i < predictors; ++i) {
        scores[i] = scores[i] / 2 + costs[i];
        lowest = std::min(lowest, scores[i] << 8 | i);
      }
      predictor = static_cast<std::uint8_t>(lowest);
    }
    predict(values, count, grid, predictor, tile);
    const int shift = to_codes(tile, count);
    *side++ = predictor;
    *side++ = shift;
    if (shift == bits_of<U>) {
      std::fill_n(space.lengths + start, count, 0);
    } else if (job.packing == Packing::groups) {
      bits = pack_groups(tile, count, side, bits);
      side += count / lanes;
    } else {
      bits = pack_singly(tile, count, LengthContext(grid), space.lengths + start, side, bits);
      side += 1 + count;
    }
  }
  job.bits_bytes = bits - space.bits;
  job.side_bytes = side - space.side;
}

/// False if the streams do not hold exactly the frame's tiles.
template <class U>
CAIRN_KERNEL inline bool decode_tiles(const Job job, const Workspace& space) {
  alignas(64) U tile[tile_elements];
  const std::uint8_t* side = space.side;
  const std::byte* bits = space.bits;
  for (std::size_t start = 0; start < job.count; start += tile_elements) {
    const std::size_t count = std::min(tile_elements, job.count - start);
    const int predictor = *side++;
    const int shift = *side++;
    if (predictor >= predictors || shift > bits_of<U>) return false;
    if (predictor / orders % orders > 0 && job.grid.row == 0) return false;
    if (predictor / orders / orders > 0 && job.grid.plane == 0) return false;
    if (shift == bits_of<U>) {
      std::fill_n(tile, count, 0);
      std::fill_n(space.lengths + start, count, 0);
    } else if (job.packing == Packing::groups) {
      bits = unpack_groups(tile, count, side, bits);
      side += count / lanes;
    } else {
      bits = unpack_singly(tile, count, LengthContext(job.grid), space.lengths + start, side, bits);
      side += 1 + count;
    }
    // The workspace has room for one tile's overrun, so a check for each tile is enough.
    if (side > space.side + job.side_bytes || bits > space.bits + job.bits_bytes) return false;
    if (shift < bits_of<U>) from_codes(tile, count, shift);
    restore(reinterpret_cast<U*>(space.values) + start, count, job.grid, predictor, tile);
  }
  return side == space.side + job.side_bytes && bits == space.bits + job.bits_bytes;
}

// Unlike std::ranges::copy from constant bytes, this calls memcpy.
std::byte* append(std::byte* to, ByteView bytes) { return std::copy_n(bytes.data(), bytes.size(), to); }

}  // namespace

std::optional<std::size_t> encode_predicted(ByteView raw, const Grid& grid, Packing packing,
                                            ZstdEncoder& zstd, ByteSpan out, Isa isa) {
  require(raw.size() <= limits::frame_bytes && grid.fits(raw.size()), "a grid fits its frame");
  const Workspace& space = *per_thread<HeldWorkspace>();
  const std::size_t elements = grid.elements(raw.size());
  const ByteView head = raw.first(grid.head);
  const ByteView body = raw.subspan(grid.head, elements * grid.width);
  const ByteView tail = raw.subspan(head.size() + body.size());
  Job job{grid, packing, round_up(elements, lanes)};
  std::byte* padding = append(space.values, body);
  for (std::size_t i = elements; i < job.count; ++i) padding = append(padding, body.last(grid.width));

  with_width(grid.width,
             [&]<class U>(U) { with_isa(isa, [&]() CAIRN_KERNEL { encode_tiles<U>(job, space); }); });

  const std::size_t before_side = header_bytes + head.size() + tail.size() + job.bits_bytes;
  if (before_side >= out.size()) return std::nullopt;
  store_fields(out.data(), grid.width, grid.head, static_cast<std::uint8_t>(grid.records), packing, grid.row,
               grid.plane, job.bits_bytes, job.side_bytes);
  append(append(append(&out[header_bytes], head), tail), {space.bits, job.bits_bytes});

  // A side stream that is a small part of the whole is not worth zstd's time.
  const ByteView side = std::as_bytes(std::span(space.side, job.side_bytes));
  const ByteSpan room = out.subspan(before_side);
  if (packing == Packing::singly || side.size() * 8 > job.bits_bytes) {
    if (const auto size = zstd.encode_symbols(side, room.first(std::min(room.size(), side.size() - 1))))
      return before_side + *size;
  }
  if (side.size() > room.size()) return std::nullopt;
  append(room.data(), side);
  return before_side + side.size();
}

void decode_predicted(ByteView packed, ByteSpan out, Isa isa) {
  require(out.size() <= limits::frame_bytes, "a frame has at most frame_bytes");
  if (packed.size() < header_bytes) fail(Errc::corrupt, "a predicted frame is cut short");
  Job job;
  Grid& grid = job.grid;
  std::uint8_t records = 0;
  load_fields(packed.data(), grid.width, grid.head, records, job.packing, grid.row, grid.plane,
              job.bits_bytes, job.side_bytes);
  grid.records = records == 1;
  if (!grid.fits(out.size()) || records > 1 || job.packing > Packing::singly ||
      job.bits_bytes > out.size() + 8 * lanes || job.side_bytes > most_side_bytes) {
    fail(Errc::corrupt, "a predicted frame has an impossible header");
  }
  const std::size_t elements = grid.elements(out.size());
  const std::size_t edge_bytes = out.size() - elements * grid.width;
  if (header_bytes + edge_bytes + job.bits_bytes > packed.size())
    fail(Errc::corrupt, "a predicted frame is cut short");
  job.count = round_up(elements, lanes);

  const Workspace& space = *per_thread<HeldWorkspace>();
  const ByteView edges = packed.subspan(header_bytes, edge_bytes);
  const ByteView side = packed.subspan(header_bytes + edge_bytes + job.bits_bytes);
  append(space.bits, packed.subspan(header_bytes + edge_bytes, job.bits_bytes));
  const ByteSpan side_copy = std::as_writable_bytes(std::span(space.side, job.side_bytes));
  if (side.size() == side_copy.size()) {
    append(side_copy.data(), side);
  } else {
    decode_zstd(side, side_copy);
  }

  const bool whole = with_width(grid.width, [&]<class U>(U) {
    return with_isa(isa, [&]() CAIRN_KERNEL { return decode_tiles<U>(job, space); });
  });
  if (!whole) fail(Errc::corrupt, "a predicted frame's tiles are damaged");
  std::byte* to = append(out.data(), edges.first(grid.head));
  to = append(to, {space.values, elements * grid.width});
  append(to, edges.subspan(grid.head));
}

}  // namespace cairn::format::codec
