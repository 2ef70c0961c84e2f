// Reads a file's data, and none of its holes.
#pragma once

#include <sys/stat.h>

#include <functional>

#include "base/file.hpp"
#include "client/tree/digest.hpp"
#include "client/tree/tree.hpp"

namespace cairn::files {

/// Reads some ranges of a file as one stream, and digests it.
class RangeReader {
 public:
  /// Its digest can be compared with `earlier`.
  RangeReader(const Descriptor& file, std::vector<Range> ranges, std::string_view earlier = {})
      : file_(file), ranges_(std::move(ranges)), digest_(earlier) {}

  /// Returns how many bytes it read: 0 after the last range, or at the file's end.
  std::size_t read(ByteSpan into);
  /// Reads the rest, and keeps only the digest. Calls `pulse` as it goes.
  void skim(const std::function<void()>& pulse);
  /// False before the last range has been read, so also if the file was cut short.
  bool complete() const { return next_ == ranges_.size(); }
  std::string digest() { return digest_.value(); }

 private:
  const Descriptor& file_;
  std::vector<Range> ranges_;
  std::size_t next_ = 0;
  ContentDigest digest_;
};

/// The holes within a range of a file, but for short ones. `about` is the file's status.
Holes find_holes(const Descriptor& file, const struct stat& about, Range range);

/// Whether what were the holes of `range`, beside its `data`, still read as zeros.
bool holes_are_empty(const Descriptor& file, const struct stat& about, Range range,
                     const std::vector<Range>& data);

}  // namespace cairn::files
