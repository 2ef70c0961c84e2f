#include "client/write/effort.hpp"

namespace cairn::client {

VersionEffort::VersionEffort(Context& context, SegmentWriter& segments, std::uint32_t ranks,
                             std::optional<std::uint64_t> drain_bytes_per_s)
    : context_(context),
      segments_(segments),
      crowds_links_(ranks > context.session.links.size()),
      drain_bytes_per_s_(drain_bytes_per_s) {}

void VersionEffort::set_background(bool in_background) {
  in_background_ = in_background;
  choose();
}

void VersionEffort::packed(Instant began) {
  packing_ += Clock::now() - began;
  choose();
}

format::SegmentBuilder& VersionEffort::open_segment(std::size_t capacity) {
  if (!automatic_ || segments_.has_memory_for(capacity)) return segments_.open(capacity);
  const CoreTimes before = context_.core_times();
  format::SegmentBuilder& segment = segments_.open(capacity);
  const CoreTimes after = context_.core_times();
  rule_.waited(after.at - before.at, after.spare_since(before));
  choose();
  return segment;
}

void VersionEffort::begin_last_wait() {
  if (automatic_ && segments_.raw_bytes() >= limits::frame_bytes) last_wait_ = context_.core_times();
}

void VersionEffort::end_last_wait(Clock::duration time) {
  if (last_wait_) rule_.ended(time, context_.core_times().spare_since(*last_wait_));
}

void VersionEffort::choose() {
  if (!automatic_) {
    hard_ = context_.options.effort == StoreOptions::Effort::best;
    return;
  }
  const SegmentWriter::Backlog backlog = segments_.backlog();
  rule_.on_their_way(backlog.on_their_way, backlog.sealed, backlog.most);
  // The links are idle until a first segment is sealed, unless other ranks fill them.
  const bool for_links = !in_background_ && rule_.hard() && (backlog.sealed > 0 || crowds_links_);
  // The codec holds bytes back for a while, so it gets a start.
  const auto made = static_cast<double>(backlog.bytes + context_.segment_memory.total());
  const bool for_drain =
      drain_bytes_per_s_ && packing_.count() * static_cast<double>(*drain_bytes_per_s_) <= made;
  hard_ = for_links || for_drain;
}

}  // namespace cairn::client
