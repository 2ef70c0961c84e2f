#include "client/read/trails.hpp"

#include <cstdlib>
#include <utility>

#include "format/pack_numbers.hpp"

namespace cairn::client {
namespace {

constexpr std::size_t trails_per_writer = 32;
constexpr std::size_t most_trailed_writers = 1024;
// After so many steps, a trail survives uneven gaps.
constexpr std::uint64_t sure_steps = 4;
// Among less orderly reads, a trail may be chance.
constexpr double least_order = 0.75;
// A trail uses at least one byte in so many.
constexpr std::uint64_t widest_stride = 16;
// A frame of small blocks may lie between two larger ones.
constexpr std::uint64_t chance_gap_bytes = 128 * KiB;
// A rank's part of its host's link carries about this much in a round trip.
constexpr std::uint64_t cheap_gap_bytes = 24 * KiB;
constexpr std::uint64_t least_fetched_bytes = 32 * KiB;
// This covers the buffer's delay, and a larger read does so by itself.
constexpr std::uint64_t ample_fetched_bytes = 4 * MiB;
constexpr std::uint64_t ample_staged_bytes = 64 * MiB;

bool about_equal(std::uint64_t one, std::uint64_t other) {
  return 4 * one >= 3 * other && 3 * one <= 4 * other;
}

/// From the end of one read to the start of another, if that is known.
std::optional<std::int64_t> gap_between(const Trails::Read& lower, const Trails::Read& upper) {
  const format::PackId& from = lower.last.segment.id.pack;
  const format::PackId& to = upper.first.segment.id.pack;
  if (from == to) return start_in_pack(upper.first) - start_in_pack(lower.last) - lower.last.length;
  const bool is_next = from.rank == to.rank ? format::ordinal_of(to) == format::ordinal_of(from) + 1
                                            : to.rank == from.rank + 1 && format::ordinal_of(to) == 0;
  const std::uint64_t rest = lower.last.segment.length - lower.last.offset - lower.last.length;
  if (!is_next || rest > chance_gap_bytes || start_in_pack(upper.first) > 0) return std::nullopt;
  // Writers of a few blocks each may just as well be read in turns.
  if (rest > 0 && std::cmp_less(start_in_pack(lower.last), chance_gap_bytes)) return std::nullopt;
  return rest;
}

}  // namespace

Trails::Step Trails::nearest(const Read& read) {
  Step best;
  const auto consider = [&](Trail& trail, bool backwards) {
    if (trail.steps > 0 && trail.backwards != backwards) return;
    const auto gap = backwards ? gap_between(read, trail.last) : gap_between(trail.last, read);
    if (!gap) return;
    const std::uint64_t distance = std::abs(*gap);
    const std::uint64_t stride = (widest_stride - 1) * read.bytes;
    const bool even = trail.steps == 0 ? distance <= stride : about_equal(distance, trail.last_gap);
    const bool fits = trail.steps >= sure_steps
                          ? distance <= std::max(stride, *gap > 0 ? chance_gap_bytes : 0)
                      : *gap < 0 ? read.first == trail.last.first
                                 : *gap == 0 || even;
    if (fits && (best.trail == nullptr || std::abs(*gap) < std::abs(best.gap)))
      best = {&trail, backwards, *gap};
  };
  const format::PackId& pack = read.first.segment.id.pack;
  const auto end = by_writer_.upper_bound({pack.txn, pack.rank + 1});
  for (auto writer = by_writer_.lower_bound({pack.txn, std::max(pack.rank, 1U) - 1}); writer != end;
       ++writer) {
    for (Trail& trail : writer->second) {
      consider(trail, false);
      consider(trail, true);
    }
  }
  return best;
}

Trails::Trail& Trails::begin(const Read& read) {
  const format::PackId& pack = read.first.segment.id.pack;
  if (by_writer_.contains({pack.txn, pack.rank})) judge(false);
  return file({.last = read,
               .from_start = format::ordinal_of(pack) == 0 && start_in_pack(read.first) == 0,
               .used = read.bytes,
               .passed = read.bytes,
               .touched = total_,
               .total_at_lead = total_ - read.bytes});
}

Trails::Trail& Trails::file(const Trail& trail) {
  if (by_writer_.size() > most_trailed_writers) by_writer_.clear();
  const format::PackId& pack = trail.last.last.segment.id.pack;
  std::vector<Trail>& trails = by_writer_[{pack.txn, pack.rank}];
  if (trails.size() < trails_per_writer) return trails.emplace_back(trail);
  return *std::ranges::min_element(trails, {}, &Trail::touched) = trail;
}

std::optional<Trails::Lead> Trails::note(const Read& read) {
  total_ += read.bytes;
  auto [trail, backwards, gap] = nearest(read);
  if (trail == nullptr) {
    const bool starts_restart = begin(read).from_start && shape_.restart && total_ == read.bytes;
    return starts_restart ? std::optional(Lead{.staged = ample_staged_bytes}) : std::nullopt;
  }
  if (gap < 0) {
    trail->used = std::min(trail->passed, trail->used + read.bytes);
    return std::nullopt;
  }
  const bool even = gap == 0 || about_equal(gap, trail->last_gap);
  judge(even);
  trail->even_steps = even ? trail->even_steps + 1 : 0;
  const format::PackId left = std::exchange(trail->last, read).last.segment.id.pack;
  if (left.rank != read.last.segment.id.pack.rank) {
    const Trail moved = *trail;
    std::vector<Trail>& trails = by_writer_.at({left.txn, left.rank});
    trails.erase(trails.begin() + (trail - trails.data()));
    trail = &file(moved);
    trail->crossed = true;
    trail->due = 0;
  }
  trail->backwards = backwards;
  trail->last_gap = gap;
  trail->used += read.bytes;
  trail->passed += gap + read.bytes;
  trail->touched = total_;
  const std::uint64_t steps = ++trail->steps;
  if (order_ < least_order && trail->even_steps < 2 * sure_steps) return std::nullopt;
  const std::uint64_t needed = trail->used < trail->passed ? sure_steps : trail->from_start ? 1 : 2;
  if (steps < needed || (trail->passed < trail->due && !std::has_single_bit(steps))) return std::nullopt;
  return lead_of(*trail);
}

Trails::Lead Trails::lead_of(Trail& trail) const {
  const double share = static_cast<double>(trail.used - std::exchange(trail.used_at_lead, trail.used)) /
                       static_cast<double>(total_ - std::exchange(trail.total_at_lead, total_));
  const auto part_of = [&](std::uint64_t bytes) {
    return static_cast<std::uint64_t>(share * static_cast<double>(bytes));
  };
  const std::uint64_t read = trail.last.bytes;
  Lead lead{.backwards = trail.backwards,
            .fetches_other_writers = trail.crossed,
            .stages_other_writers =
                trail.crossed || (trail.from_start && trail.last.last.segment.id.pack.rank == 0)};

  // What is fetched in vain at a trail's end is bounded by what the trail has used.
  const std::uint64_t halves = !shape_.archive_alone ? 1 : trail.from_start ? 16 : 2;
  const std::uint64_t earned = std::max({least_fetched_bytes, read + read / 4, trail.passed / 2 * halves});
  const std::uint64_t ample =
      shape_.archive_alone ? shape_.memory_bytes : std::max(ample_fetched_bytes, 2 * read);
  const std::uint64_t window = std::min({earned, ample, part_of(shape_.memory_bytes / 3 * 2)});
  const bool dense = trail.passed - trail.used <= trail.steps * cheap_gap_bytes;
  if (dense && read <= std::min(window, ample_fetched_bytes + limits::frame_bytes)) lead.fetched = window;

  // Each byte is staged once for all readers, so this may grow much faster.
  const std::uint64_t most = part_of(ample_staged_bytes + std::min(trail.passed, 7 * ample_staged_bytes));
  lead.staged =
      shape_.restart ? most : std::min(most, trail.used * std::min<std::uint64_t>(8 * trail.steps, 256));
  trail.due = trail.passed + window / 4;
  return lead;
}

}  // namespace cairn::client
