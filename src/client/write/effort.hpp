// One version's use of the Store's EffortRule: it measures for the rule, and knows what limits this version.
#pragma once

#include <deque>

#include "client/context/context.hpp"

namespace cairn::client {

/// For the packing thread.
class VersionEffort {
 public:
  /// A moment, by the wall clock and by this thread's CPU time.
  struct Moment {
    Moment();
    Instant wall = Clock::now();
    Clock::duration cpu;
  };

  /// If the drain is behind, `drain_bytes_per_s` is this rank's part of its rate, or 0 if that is not known.
  VersionEffort(Context& context, std::optional<double> drain_bytes_per_s)
      : context_(context), drain_bytes_per_s_(drain_bytes_per_s) {}

  Level level() const { return level_; }
  /// While the application computes, nobody waits for the links, and its cores are spared.
  void set_background(bool in_background);
  void packed(Level level, std::uint64_t raw_bytes, const Moment& began);
  /// For memory, all of which was on its way to the nodes. A new segment is open now.
  void opened(Clock::duration wait);
  /// Takes the totals of all its segments so far.
  void sealed(std::uint64_t raw_bytes, std::uint64_t stored_bytes);
  /// For the last segments to be stored.
  void waited(Clock::duration time);

 private:
  void pass(Clock::duration time);
  void choose();

  Context& context_;
  EffortRule& rule_ = context_.effort_rule;
  const std::optional<double> drain_bytes_per_s_;
  bool in_background_ = false;
  bool segment_open_ = false;
  Level level_ = Level::fast;
  std::deque<std::uint64_t> on_their_way_;  ///< The segments' raw bytes.
  std::uint64_t raw_bytes_ = 0;
  double stored_share_ = 1;
};

}  // namespace cairn::client
