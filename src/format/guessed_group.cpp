#include "format/guessed_group.hpp"

#include "format/codec/survey.hpp"

namespace cairn::format {

std::optional<GuessedGroup> guess_group(ByteView first, std::uint64_t left, std::size_t frame_bytes) {
  constexpr std::size_t least_sample_bytes = 32 * KiB;
  if (first.size() < least_sample_bytes) return std::nullopt;
  const auto prospect =
      codec::find_grid(first.first(std::min<std::size_t>(first.size(), limits::frame_bytes)), {});
  if (!prospect) return std::nullopt;
  const codec::Grid& grid = prospect->grid;
  const std::uint64_t slice = std::max(grid.row, grid.plane);
  const Layout layout{grid.width == 8 ? Type::f64 : Type::f32,
                      {grid.elements(left) / slice, slice / grid.row, grid.row}};
  const auto cube = plan_group(layout, 0, frame_bytes, frame_bytes);
  return cube ? std::optional(GuessedGroup{grid.head, *cube}) : std::nullopt;
}

}  // namespace cairn::format
