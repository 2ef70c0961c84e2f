// One version's use of the Store's EffortRule: it measures for the rule, and knows what limits this version.
#pragma once

#include "client/context/context.hpp"
#include "client/segments/segment_writer.hpp"

namespace cairn::client {

/// For the packing thread.
class VersionEffort {
 public:
  /// If the drain is behind, `drain_bytes_per_s` is this rank's part of its rate, or 0 if that is not known.
  VersionEffort(Context& context, SegmentWriter& segments, std::uint32_t ranks,
                std::optional<std::uint64_t> drain_bytes_per_s);

  bool hard() const { return hard_; }
  /// While the application computes, nobody waits for the links, and its cores are spared.
  void set_background(bool in_background);
  void packed(Instant began);
  /// As SegmentWriter::open.
  format::SegmentBuilder& open_segment(std::size_t capacity);
  /// It has begun to wait for its last segments, and that wait has ended.
  void begin_last_wait();
  void end_last_wait(Clock::duration time);

 private:
  void choose();

  Context& context_;
  SegmentWriter& segments_;
  EffortRule& rule_ = context_.effort_rule;
  const bool automatic_ = context_.options.effort == StoreOptions::Effort::automatic;
  const bool crowds_links_;
  const std::optional<std::uint64_t> drain_bytes_per_s_;
  bool in_background_ = false;
  bool hard_ = false;
  EffortRule::Seconds packing_{0};
  std::optional<CoreTimes> last_wait_;
};

}  // namespace cairn::client
