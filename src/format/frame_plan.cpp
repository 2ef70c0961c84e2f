#include <algorithm>

#include "format/frame.hpp"

namespace cairn::format {

FramePlan plan_frames(const Layout& layout) {
  const std::uint64_t element_bytes = size_of(layout.type);
  const std::uint64_t most = limits::frame_bytes / element_bytes;
  FramePlan plan{limits::frame_bytes, {held_as(layout.type)}};

  // A frame takes whole slices along as many of the fastest dimensions as fit, so that each frame starts
  // where a row, a plane or a volume does. A dimension of one says nothing about neighbours.
  std::uint64_t slice = 1;
  int taken = 0;
  for (std::size_t i = layout.shape.size(); i-- > 1;) {
    const std::uint64_t extent = layout.shape[i];
    if (extent <= 1) continue;
    if (extent > most / slice) break;
    slice *= extent;
    if (taken == 0) plan.hint.row_elements = extent;
    if (taken == 1) plan.hint.plane_rows = extent;
    ++taken;
  }
  plan.frame_bytes = most / slice * slice * element_bytes;
  return plan;
}

}  // namespace cairn::format
