// A job's first checkpoint would open every rank's connections and map its memory, all at one moment. A job
// that has met for a restart computes for minutes before that, so each rank does both then, a little at a
// time. See journal/first-version.md.
#pragma once

#include <cairn/cairn.hpp>

#include "client/cluster/links.hpp"

namespace cairn::client {

/// Safe on many threads. The network must stop before this is destroyed.
class WarmUp {
 public:
  /// It maps no more than `memory_bytes`.
  WarmUp(Links& links, std::size_t memory_bytes);

  /// Returns at once. Only the first call counts.
  void start(const Participant& me, bool reads_first);
  /// For good: a version has begun, and takes what it needs.
  void stop() { stopped_ = true; }

 private:
  void step_later(Millis pause);
  /// Whether there was anything left to do.
  bool step();

  Links& links_;
  const std::size_t memory_bytes_;
  std::atomic_flag started_;
  std::atomic<bool> stopped_ = false;
  // The steps follow each other, and alone use these.
  std::vector<NodeId> nodes_;
  std::size_t mapped_bytes_ = 0;
};

}  // namespace cairn::client
