#include "format/wide_frames.hpp"

#include <algorithm>
#include <utility>

#include "base/result.hpp"
#include "format/codec/model/modelled.hpp"
#include "format/codec/survey.hpp"

namespace cairn::format {
namespace {

using codec::Cube;

/// The models of fewer bytes cost more than they save.
constexpr std::size_t least_group_bytes = 16 * KiB;
/// Each variable costs a search and a fit, however small it is. A long axis of smaller ones counts planes.
constexpr std::size_t least_cells = 512;

/// A block's floats as variables, planes, rows and columns, any of which may be too many for a Cube.
struct Axes {
  std::uint8_t width = 0;
  std::uint8_t interleaved = 1;  ///< Variables that lie together in each cell.
  std::array<std::uint64_t, 4> extents{1, 1, 1, 1};
};

/// A shape does not say which axis counts variables. It is taken to be a short one, first or last.
std::optional<Axes> axes_of(const Layout& layout) {
  constexpr std::uint64_t few = 16;
  const Type type = parts_of(layout.type);
  if ((type != Type::f64 && type != Type::f32) || std::ranges::count(layout.shape, 0) > 0)
    return std::nullopt;
  Axes axes{static_cast<std::uint8_t>(size_of(type)),
            static_cast<std::uint8_t>(size_of(layout.type) / size_of(type))};
  // The shape of a stream has not been checked against any bytes yet.
  std::uint64_t bytes = size_of(layout.type);
  for (const std::uint64_t extent : layout.shape) {
    if (__builtin_mul_overflow(bytes, extent, &bytes)) return std::nullopt;
  }
  std::vector<std::uint64_t> shape = layout.shape;
  std::erase(shape, 1);
  if (shape.empty()) return std::nullopt;
  if (const std::uint64_t first = shape.front(), last = shape.back();
      shape.size() > 1 && last <= few &&
      (first / 2 > last || (shape.size() > 3 && first > last && first == shape[1]))) {
    axes.interleaved *= last;
    shape.pop_back();
  } else if (shape.size() > 1 && shape.size() < 4 && first <= few && first < shape[1] / 2) {
    axes.extents[0] = first;
    shape.erase(shape.begin());
  }
  for (std::size_t axis = 3; !shape.empty(); shape.pop_back(), axis -= axis > 0)
    axes.extents[axis] *= shape.back();
  if (auto& [variables, planes, rows, columns] = axes.extents;
      variables > most_slab_variables && planes * rows * columns < least_cells)
    planes *= std::exchange(variables, 1);
  return axes;
}

/// As many whole slices from `offset` on as fit, along the slowest axis that allows any. What is left of that
/// axis is divided evenly.
std::optional<Cube> cube_at(const Axes& axes, std::uint64_t offset, std::size_t most_bytes) {
  std::uint64_t slice = std::uint64_t{axes.width} * axes.interleaved;
  std::array<std::uint64_t, 4> taken{1, 1, 1, 1};
  if (offset % slice != 0) return std::nullopt;
  for (std::size_t axis = taken.size(); axis-- > 0; slice *= axes.extents[axis]) {
    const std::uint64_t left = axes.extents[axis] - offset / slice % axes.extents[axis];
    const std::uint64_t most_variables = axes.interleaved > 1 ? 1 : Cube::most_variables;
    const std::uint64_t most = std::min(most_bytes / slice, axis == 0 ? most_variables : left);
    taken[axis] = divide_up(left, divide_up(left, std::min(most, left)));
    if (taken[axis] < axes.extents[axis]) break;
  }
  return Cube{axes.width,
              axes.interleaved > 1,
              static_cast<std::uint8_t>(taken[0] * axes.interleaved),
              static_cast<std::uint32_t>(taken[1]),
              static_cast<std::uint32_t>(taken[2]),
              static_cast<std::uint32_t>(taken[3])};
}

/// Frames that take the group's bytes in their order, or the same slab of each of its `parts`.
std::vector<WideFrame> cut_parts(const Cube& cube, std::size_t parts, std::size_t frame_bytes) {
  const Axes axes{cube.width, 1, {cube.variables / parts, cube.planes, cube.rows, cube.columns}};
  const std::size_t stride = cube.bytes() / parts;
  std::vector<WideFrame> frames;
  for (std::size_t offset = 0; offset < stride; offset += frames.back().part_bytes()) {
    frames.push_back({*cube_at(axes, offset, frame_bytes / parts), offset, parts, stride});
    frames.back().cube.variables *= parts;
  }
  return frames;
}

Buffer raw_bytes_of(ByteView group, const WideFrame& frame) {
  const std::size_t size = frame.part_bytes();
  if (frame.parts == 1) return Buffer::borrow(group.subspan(frame.offset, size));
  Buffer raw = Buffer::allocate(frame.cube.bytes());
  for (std::size_t part = 0; part < frame.parts; ++part)
    std::copy_n(&group[frame.offset_of(part)], size, raw.data() + part * size);
  return raw;
}

}  // namespace

std::optional<Cube> plan_group(const Layout& layout, std::uint64_t offset, std::size_t frame_bytes,
                               std::size_t group_bytes) {
  const auto axes = axes_of(layout);
  if (!axes || frame_bytes < least_group_bytes) return std::nullopt;
  auto cube = cube_at(*axes, offset, std::clamp(group_bytes, frame_bytes, 1 * GiB));
  if (cube && (cube->variables == 1 || cube->interleaved != 0)) cube = cube_at(*axes, offset, frame_bytes);
  if (cube && cube->bytes() > frame_bytes && cube->variables > most_slab_variables)
    cube = cube_at(*axes, offset, std::max(frame_bytes, most_slab_variables * cube->cells() * cube->width));
  return cube && cube->bytes() >= least_group_bytes ? cube : std::nullopt;
}

std::optional<Cube> plan_neighbour(const Layout& layout, std::size_t most_bytes) {
  constexpr std::size_t most_components = 3;
  auto axes = axes_of(layout);
  if (!axes || size_of(layout.type) != axes->width) return std::nullopt;
  std::vector<std::uint64_t> shape = layout.shape;
  std::erase(shape, 1);
  if (shape.size() > 4) return std::nullopt;
  shape.insert(shape.begin(), 4 - shape.size(), 1);
  const std::uint64_t each = shape[1] * shape[2] * shape[3] * axes->width;
  if (shape[0] > most_components || each < least_group_bytes || each * shape[0] > most_bytes)
    return std::nullopt;
  return cube_at({axes->width, 1, {shape[0], shape[1], shape[2], shape[3]}}, 0, most_bytes);
}

std::vector<WideFrame> cut_group(ByteView group, const Cube& cube, std::size_t frame_bytes,
                                 std::size_t most_bytes) {
  if (cube.bytes() <= frame_bytes) return {{cube}};
  require(cube.interleaved == 0, "interleaved variables are planned a frame at a time");
  const auto slabs = cut_parts(cube, cube.variables, frame_bytes);
  const WideFrame& middle = slabs[slabs.size() / 2];
  const Buffer raw = raw_bytes_of(group, middle);
  const std::size_t derived = codec::count_derived(raw, middle.cube, 0.7);
  if (derived == 0)
    return codec::count_derived(raw, middle.cube, 0) > 0 ? slabs : cut_parts(cube, 1, frame_bytes);
  const std::size_t stretched = frame_bytes * cube.variables / (cube.variables - derived);
  return cut_parts(cube, cube.variables, std::max(frame_bytes, std::min(stretched, most_bytes)));
}

Buffer compress_wide(ByteView group, const WideFrame& frame, const FramePlan& narrow, FrameEncoder& encoder) {
  const Buffer body = Buffer::allocate(frame.cube.bytes());
  const auto size = codec::encode_modelled(raw_bytes_of(group, frame), frame.cube, body.span());
  if (!size) return {};
  // Narrow frames are much cheaper to read, so the wide one must be a little smaller.
  const std::size_t to_beat = *size + *size / 128;
  const auto exceed = [&](std::size_t limit, const auto& size_of_narrow) {
    double total = 0;
    for (std::size_t part = 0; part < frame.parts; ++part) {
      for (ByteView rest = group.subspan(frame.offset_of(part), frame.part_bytes()); !rest.empty();) {
        const ByteView raw = rest.first(std::min<std::size_t>(rest.size(), narrow.frame_bytes));
        total += size_of_narrow(raw);
        if (total > limit) return true;
        rest = rest.subspan(raw.size());
      }
    }
    return false;
  };
  // Making them takes a sixth of the time, so a clear lead over their samples will do.
  const auto guess = [&](ByteView raw) { return raw.size() * codec::narrow_share(raw, narrow.hint); };
  const auto make = [&](ByteView raw) {
    FrameHint hint = narrow.hint;
    hint.follows_noise = false;
    return encoder.compress(raw, hint, Effort::best, Buffer::allocate(raw.size()).span()).bytes.size();
  };
  return exceed(to_beat + to_beat / 16, guess) || exceed(to_beat, make) ? body.slice(0, *size) : Buffer();
}

}  // namespace cairn::format
