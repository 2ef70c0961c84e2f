#include "client/read/frame_reads.hpp"

#include <algorithm>
#include <ranges>

#include "base/recent_bytes.hpp"
#include "format/frame.hpp"
#include "format/pack_numbers.hpp"

namespace cairn::client {
namespace {

// A cell that straddles two frames is still a small read.
constexpr std::size_t small_read_bytes = 2 * (limits::frame_bytes + format::frame_overhead_bytes);
// Enough for one variable of a box. If it shares its frames, the others are likely to be read next.
constexpr std::size_t few_wants = 256;
constexpr std::size_t most_outstanding = 64;
constexpr std::size_t most_ahead = 128;
// With narrow stripes, one span has more segments than that.
constexpr std::size_t most_ahead_in_span = 4 * most_ahead;
constexpr std::size_t least_ahead_bytes = 64 * MiB;

}  // namespace

void FrameReads::add(const format::Extent& extent, std::uint32_t offset, std::uint32_t size,
                     std::byte* into) {
  const auto [known, added] = numbers_.try_emplace(extent.segment, segments_.size());
  if (added) segments_.push_back(extent.segment);

  const std::uint32_t frame_bytes = extent.frame_bytes > 0 ? extent.frame_bytes : limits::wide_frame_bytes;
  std::uint32_t skip = extent.skip + offset;
  std::uint32_t place = extent.offset;
  for (auto stored = extent.frames.begin(); size > 0; place += *stored++) {
    if (skip >= frame_bytes) {
      skip -= frame_bytes;
      continue;
    }
    const std::uint32_t part = std::min(size, frame_bytes - skip);
    wants_.push_back({known->second, place, *stored, std::exchange(skip, 0), part, 0, into});
    if (into != nullptr) into += part;
    size -= part;
  }
}

void FrameReads::add(const format::Extent& extent, std::uint32_t offset, std::uint32_t size,
                     const CellMap& cells, std::uint64_t box_offset) {
  add(extent, offset, size, nullptr);
  scatters_.push_back({&cells, box_offset});
  wants_.back().scatter = scatters_.size();
}

void FrameReads::fill() {
  std::erase_if(wants_, [this, few = is_small() || wants_.size() <= few_wants](const Want& want) {
    const auto raw = few ? setup_.recent.find(frame_of(want)) : nullptr;
    if (raw) hand_over(want, *raw);
    return raw != nullptr;
  });
  std::ranges::sort(wants_, {}, &Want::place);
  run();
}

void FrameReads::pour(const Sink& sink) {
  sink_ = &sink;
  plan_gathering();
  run();
}

void FrameReads::plan_gathering() {
  std::map<Want::Place, std::size_t> ends;
  for (std::size_t i = 0; i < wants_.size(); ++i) ends[wants_[i].place()] = i + 1;
  for (std::size_t first = 0, next = 0; first < wants_.size(); first = next) {
    std::size_t bytes = 0;
    for (std::size_t end = first + 1; next < end && bytes < setup_.window_bytes; ++next) {
      end = std::max(end, ends[wants_[next].place()]);
      bytes += wants_[next].size;
    }
    if (next == first + 1) continue;
    // Pages that are never reached cost nothing.
    if (gathered_.empty()) gathered_ = Buffer::allocate(setup_.window_bytes + limits::wide_frame_bytes);
    const auto stretch = std::span(wants_).subspan(first, next - first);
    for (std::byte* into = gathered_.data(); Want & want : stretch)
      want.into = std::exchange(into, into + want.size);
    std::ranges::sort(stretch, {}, &Want::place);
    stretch_bytes_.push_back(bytes);
  }
}

format::FrameRef FrameReads::frame_of(const Want& want) const {
  return {segments_[want.segment], want.offset, want.length};
}

bool FrameReads::is_small() const {
  std::size_t bytes = 0;
  std::size_t wanted = 0;
  std::size_t frames = 0;
  const Want* last = nullptr;
  return std::ranges::all_of(wants_, [&](const Want& want) {
    if (last == nullptr || last->segment != want.segment || last->offset != want.offset) {
      bytes += want.length;
      ++frames;
    }
    wanted += want.size;
    last = &want;
    // So is a cell of wide frames.
    return bytes <= small_read_bytes || (frames <= 2 && wanted <= limits::frame_bytes);
  });
}

FrameReads::Range FrameReads::coalesce(std::span<const Want> wants) const {
  const Want& first = wants.front();
  std::uint32_t end = first.offset;
  const auto apart = std::ranges::find_if_not(wants, [&](const Want& want) {
    const bool joins = want.segment == first.segment && want.offset >= first.offset &&
                       (want.offset < end ||
                        (want.offset == end && end - first.offset < setup_.reader.longest_read_bytes()));
    if (joins) end = std::max(end, want.offset + want.length);
    return joins;
  });
  return {{segments_[first.segment], first.offset, end - first.offset}, {wants.begin(), apart}};
}

bool FrameReads::stages(const format::FrameRef& frames) const {
  if (setup_.staging == Staging::if_most)
    return frames.length > small_read_bytes && frames.length >= frames.segment.length / 4 * 3;
  return setup_.staging == Staging::always || frames.length > small_read_bytes;
}

// The reader's memory cannot cover the delay of a distant archive, so the nodes stage the ranges that follow
// those in its window: 64 MiB, and twice as many as it has lately consumed.
void FrameReads::run() {
  const bool small = is_small();
  std::optional<HostTurn> turn;
  if (!small && sink_ == nullptr && setup_.take_turn) turn = setup_.take_turn();
  std::span<const Want> rest = wants_;
  std::deque<Range> ahead;
  std::deque<std::pair<Range, SegmentReader::Pending>> pending;
  std::size_t ahead_bytes = 0;
  std::size_t outstanding = 0;
  RecentBytes consumed(1s);
  commit::MapStamp map = setup_.reader.map_stamp();
  const auto take = [&] {
    const Range next = coalesce(rest);
    rest = rest.subspan(next.wants.size());
    ahead_bytes += next.frames.segment.length;
    return ahead.emplace_back(next);
  };
  const auto staged = [&](const Range& range) {
    return small ? setup_.staging == Staging::always : stages(range.frames);
  };
  const auto lead_is_short = [&] {
    return ahead.size() < most_ahead && ahead_bytes < least_ahead_bytes + 2 * consumed.sum(Clock::now());
  };
  // A node can fetch a span in one request only if it hears at once that all of it is wanted.
  const auto span_goes_on = [&] {
    if (ahead.empty() || ahead.size() >= most_ahead_in_span ||
        !format::is_long(ahead.back().frames.segment.id.pack))
      return false;
    return format::span_hash(ahead.back().frames.segment.id) ==
           format::span_hash(coalesce(rest).frames.segment.id);
  };
  const auto hint = [&](const Range& range) {
    if (staged(range)) setup_.reader.read_ahead(range.frames.segment);
  };
  while (!rest.empty() || !ahead.empty() || !pending.empty()) {
    while ((!rest.empty() || !ahead.empty()) && outstanding < setup_.window_bytes &&
           pending.size() < most_outstanding) {
      if (ahead.empty()) take();
      const Range& next = ahead.front();
      const ReadMode mode{small ? Priority::small_read : Priority::checkpoint, staged(next)};
      pending.emplace_back(next, setup_.reader.start(next.frames, mode));
      outstanding += next.frames.length;
      ahead_bytes -= next.frames.segment.length;
      ahead.pop_front();
    }
    if (setup_.reader.finds_evicted(pending.front().second)) {
      turn.reset();  // A distant archive needs all requests at once.
      for (auto& [range, read] : pending) setup_.reader.redirect(read);
      std::ranges::for_each(ahead, hint);
    }
    if (const commit::MapStamp latest = setup_.reader.map_stamp(); std::exchange(map, latest) != latest) {
      for (auto& [range, read] : pending) setup_.reader.redirect(read);
    }
    while (!rest.empty() && (lead_is_short() || span_goes_on())) hint(take());
    auto& [range, read] = pending.front();
    const Buffer stored = setup_.reader.finish(std::move(read));
    deliver(range, stored, small);
    consumed.add(range.frames.length, Clock::now());
    outstanding -= range.frames.length;
    pending.pop_front();
  }
  if (small && !wants_.empty() && setup_.after_small) setup_.after_small();
  // The next rank then gets pages that the host has in use, which cost far less in a virtual machine.
  if (turn && turn->had_to_wait()) Buffer::release_spare_memory();
}

void FrameReads::deliver(const Range& range, const Buffer& stored, bool remember) {
  struct Frame {
    std::span<const Want> wants;
    std::shared_ptr<const Buffer> raw;
  };
  std::vector<Frame> frames;
  for (std::span<const Want> rest = range.wants; !rest.empty(); frames.clear()) {
    while (!rest.empty() && frames.size() < setup_.crew.helping()) {
      const auto other = std::ranges::find_if(
          rest, [offset = rest.front().offset](const Want& want) { return want.offset != offset; });
      frames.push_back({{rest.begin(), other}});
      rest = {other, rest.end()};
    }
    setup_.crew.for_each(frames.size(), [&](std::size_t item, unsigned) {
      const auto wants = frames[item].wants;
      frames[item].raw =
          decode(ByteView(stored).subspan(wants[0].offset - range.frames.offset, wants[0].length), wants);
      // Only a sink needs its bytes in order. Others get theirs while they are in this core's cache.
      if (sink_ != nullptr || !frames[item].raw) return;
      for (const Want& want : wants) hand_over(want, *frames[item].raw);
    });
    for (const Frame& frame : frames) {
      if (!frame.raw) continue;
      const bool shared = sink_ == nullptr && wants_.size() <= few_wants &&
                          frame.wants.size() * frame.wants[0].size < frame.raw->size();
      if (remember || shared) setup_.recent.insert(frame_of(frame.wants[0]), frame.raw);
      if (sink_ == nullptr) continue;
      for (const Want& want : frame.wants) pass_on(want, *frame.raw);
    }
  }
}

std::shared_ptr<const Buffer> FrameReads::decode(ByteView frame, std::span<const Want> wants) const {
  const std::uint32_t size = format::frame_sizes(frame).raw;
  if (sink_ == nullptr && wants.size() == 1 && wants[0].scatter == 0 && wants[0].skip == 0 &&
      wants[0].size == size) {
    format::decode_frame(frame, {wants[0].into, size});
    return nullptr;
  }
  auto raw = std::make_shared<const Buffer>(Buffer::allocate(size));
  format::decode_frame(frame, raw->span());
  return raw;
}

void FrameReads::hand_over(const Want& want, ByteView raw) const {
  if (want.skip + want.size > raw.size())
    fail(Errc::corrupt, "an index entry points past the end of its frame");
  if (sink_ != nullptr && want.into == nullptr) return (*sink_)(&raw[want.skip], want.size);
  if (want.scatter > 0) {
    const auto [cells, box_offset] = scatters_[want.scatter - 1];
    return cells->scatter(box_offset, raw.subspan(want.skip, want.size));
  }
  std::copy_n(&raw[want.skip], want.size, want.into);
}

void FrameReads::pass_on(const Want& want, ByteView raw) {
  hand_over(want, raw);
  if (want.into == nullptr) return;
  gathered_bytes_ += want.size;
  if (gathered_bytes_ < stretch_bytes_.front()) return;
  stretch_bytes_.pop_front();
  (*sink_)(gathered_.data(), std::exchange(gathered_bytes_, 0));
}

}  // namespace cairn::client
