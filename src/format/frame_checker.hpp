#pragma once

#include <string>

#include "format/segment.hpp"

namespace cairn::format {

/// Checks the frames of a segment whose bytes come in order, in pieces that end anywhere.
class FrameChecker {
 public:
  explicit FrameChecker(const SegmentId& segment) : segment_(segment) {}

  /// Throws Corrupt, and must then be given no more.
  void add(ByteView piece);
  /// Where the last frame that has passed ends.
  std::uint32_t checked() const { return checked_; }

 private:
  SegmentId segment_;
  std::uint32_t checked_ = 0;
  /// Of the next frame.
  std::string header_;
  std::uint32_t seen_ = 0;
  std::uint32_t crc_ = 0;
};

}  // namespace cairn::format
