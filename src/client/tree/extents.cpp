#include "client/tree/extents.hpp"

#include <algorithm>

#include "base/serial.hpp"

namespace cairn::files {
namespace {

std::uint64_t plane_span(const Extent& extent) { return (extent.rows - 1) * extent.row_step + extent.length; }

/// Of `count` evenly spaced things of that length, the first that ends after `at`. It is `count` if none
/// does.
std::uint64_t first_after(std::uint64_t at, Range first, std::uint64_t count, std::uint64_t step) {
  if (at < first.end()) return 0;
  return count == 1 ? 1 : std::min(count, (at - first.end()) / step + 1);
}

/// The first run that ends after `at`.
std::optional<Part> run_after(const Extent& extent, std::uint64_t at) {
  const auto plane = first_after(at, {extent.offset, plane_span(extent)}, extent.planes, extent.plane_step);
  if (plane == extent.planes) return std::nullopt;
  const std::uint64_t start = extent.offset + plane * extent.plane_step;
  const auto row = first_after(at, {start, extent.length}, extent.rows, extent.row_step);
  return Part{{start + row * extent.row_step, extent.length}, 0, (plane * extent.rows + row) * extent.length};
}

/// Adds one more of the `count` things that are `step` apart, if it is that far from the last.
bool count_on(std::uint64_t& count, std::uint64_t& step, std::uint64_t distance) {
  if (count == 1) step = distance;
  if (distance != count * step) return false;
  ++count;
  return true;
}

bool is_possible(const Extent& extent) {
  const auto fits = [](std::uint64_t count, std::uint64_t step, std::uint64_t span) {
    return count == 1 ? step == 0 : count > 1 && step >= span && count - 1 <= (most_file_bytes - span) / step;
  };
  return extent.kind <= Extent::Kind::truncation && extent.length > 0 && extent.length <= most_file_bytes &&
         fits(extent.rows, extent.row_step, extent.length) &&
         fits(extent.planes, extent.plane_step, plane_span(extent)) &&
         extent.offset <= most_file_bytes - (extent.end() - extent.offset) &&
         extent.at <= most_file_bytes - extent.bytes();
}

}  // namespace

bool Extent::touches(Range range) const {
  if (range.size == 0 || offset >= range.end()) return false;
  const auto run = run_after(*this, range.offset);
  return run && run->range.offset < range.end();
}

bool absorb(Extent& last, const Extent& next) {
  if (last.kind != Extent::Kind::bytes || next.kind != Extent::Kind::bytes || last.rank != next.rank ||
      next.at != last.at + last.bytes() || next.offset < last.end() || next.planes > 1)
    return false;
  const std::uint64_t distance = next.offset - last.offset;
  const bool in_plane = last.planes == 1 && next.rows == 1;
  if (in_plane && last.rows == 1 && distance == last.length) {
    last.length += next.length;
    return true;
  }
  if (next.length != last.length) return false;
  if (in_plane) return count_on(last.rows, last.row_step, distance);
  return next.rows == last.rows && next.row_step == last.row_step &&
         count_on(last.planes, last.plane_step, distance);
}

Sweep::Sweep(std::span<const Extent> extents, Range range)
    : extents_(extents), at_(range.offset), end_(range.end()) {
  for (std::size_t extent = 0; extent < extents.size(); ++extent) queue_next_run(extent);
}

void Sweep::queue_next_run(std::size_t extent) {
  if (extents_[extent].offset >= end_) return;
  auto run = run_after(extents_[extent], at_);
  if (!run || run->range.offset >= end_) return;
  run->extent = extent;
  ahead_.push(*run);
}

// An extent that others cover is not looked at until they end, so its hidden runs cost nothing.
std::optional<Part> Sweep::next() {
  std::optional<Part> part;
  while (at_ < end_) {
    for (; !ahead_.empty() && ahead_.top().range.offset <= at_; ahead_.pop()) begun_.push(ahead_.top());
    if (!begun_.empty() && begun_.top().range.end() <= at_) {
      if (part) break;
      const std::size_t extent = begun_.top().extent;
      begun_.pop();
      queue_next_run(extent);
      continue;
    }
    const std::uint64_t next_start = ahead_.empty() ? end_ : ahead_.top().range.offset;
    if (begun_.empty()) {
      at_ = next_start;
      continue;
    }
    const Part& run = begun_.top();
    if (part && part->extent != run.extent) break;
    if (!part) part = {{at_, 0}, run.extent, run.skip + at_ - run.range.offset};
    at_ = std::min(run.range.end(), next_start);
    part->range.size = at_ - part->range.offset;
  }
  return part;
}

std::vector<Part> locate(std::span<const Extent> extents, Range range) {
  std::vector<Part> parts;
  for (Sweep sweep(extents, range); const auto part = sweep.next();) parts.push_back(*part);
  return parts;
}

std::string encode_page(const Page& page) { return serial::encode(page); }

// Each is checked as it comes, so a few bytes cannot claim much memory.
Page decode_page(std::string_view bytes) {
  serial::Reader in(bytes);
  Page page;
  for (auto count = in.varint(); count > 0; --count) {
    serial::get(in, page.emplace_back());
    if (!is_possible(page.back())) fail(Errc::corrupt, "a page of a written file has an impossible extent");
  }
  if (!in.done()) fail(Errc::corrupt, "a page of a written file has bytes after its end");
  return page;
}

}  // namespace cairn::files
