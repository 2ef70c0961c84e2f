// Where the bytes of a written file are: in the logs of the ranks that wrote them. See docs/formats/files.md.
#pragma once

#include <limits>
#include <queue>
#include <span>

#include "client/tree/tree.hpp"

namespace cairn::files {

/// No file or log is longer.
constexpr std::uint64_t most_file_bytes = std::numeric_limits<std::int64_t>::max();

/// `planes` times `rows` runs of `length` bytes. They rise in the file and do not overlap, and they lie end
/// to end in the log of `rank`, from `at`. A truncation is one run of zeros that never ends.
struct Extent {
  enum class Kind : std::uint8_t { bytes, truncation };

  Kind kind = Kind::bytes;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  std::uint64_t rows = 1;
  std::uint64_t row_step = 0;
  std::uint64_t planes = 1;
  std::uint64_t plane_step = 0;
  std::uint32_t rank = 0;
  std::uint64_t at = 0;

  bool operator==(const Extent&) const = default;
  /// Of its last run.
  std::uint64_t end() const { return offset + (planes - 1) * plane_step + (rows - 1) * row_step + length; }
  std::uint64_t bytes() const { return planes * rows * length; }
  bool touches(Range range) const;
};

/// Some bytes of one run.
struct Part {
  Range range;
  std::size_t extent = 0;  ///< Its index.
  std::uint64_t skip = 0;  ///< How many of the extent's bytes come before it.
};

/// Makes `next` a part of `last`, if it follows it in the log and goes on with its run, its rows or its
/// planes.
bool absorb(Extent& last, const Extent& next);

/// Goes through the parts of a range that no later extent covers, in order. Its memory grows with the
/// extents, and never with their runs.
class Sweep {
 public:
  /// The extents are oldest first, and must outlive this.
  Sweep(std::span<const Extent> extents, Range range);
  std::optional<Part> next();

 private:
  struct StartsLater {
    bool operator()(const Part& a, const Part& b) const { return a.range.offset > b.range.offset; }
  };
  struct IsOlder {
    bool operator()(const Part& a, const Part& b) const { return a.extent < b.extent; }
  };

  void queue_next_run(std::size_t extent);

  std::span<const Extent> extents_;
  std::uint64_t at_;
  std::uint64_t end_;
  std::priority_queue<Part, std::vector<Part>, StartsLater> ahead_;
  std::priority_queue<Part, std::vector<Part>, IsOlder> begun_;
};

/// All parts of a Sweep, truncations among them. What lies between them was never written.
std::vector<Part> locate(std::span<const Extent> extents, Range range);

/// The extents that touch one piece of a file, oldest first.
using Page = std::vector<Extent>;
constexpr std::uint64_t most_page_bytes = std::uint64_t{1} << 30;  ///< Encoded.

std::string encode_page(const Page& page);
/// Throws Corrupt unless each extent is one that a writer can make.
Page decode_page(std::string_view bytes);

}  // namespace cairn::files
