// Notices reads that follow one another through a writer's bytes, forwards or backwards, and says how far to
// fetch ahead of them. It does no I/O. See journal/loops-of-gets.md.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "format/segment.hpp"

namespace cairn::client {

constexpr std::int64_t start_in_pack(const format::FrameRef& frame) {
  return std::int64_t{frame.segment.id.offset} + frame.offset;
}

/// Not safe on several threads.
class Trails {
 public:
  /// The adjacent frames of one call, all of one transaction.
  struct Read {
    format::FrameRef first, last;
    std::uint64_t bytes = 0;
  };
  /// Both lengths are of stored bytes beyond the read.
  struct Lead {
    bool backwards = false;
    std::uint64_t fetched = 0;  ///< Into the reader's memory.
    std::uint64_t staged = 0;   ///< Into the buffer, if they are evicted.
    bool fetches_other_writers = false;
    bool stages_other_writers = false;
  };
  struct Shape {
    std::uint64_t memory_bytes = 0;  ///< For what is fetched, on all trails together.
    bool restart = false;            ///< Some rank will want every byte.
    bool archive_alone = false;
  };

  explicit Trails(const Shape& shape) : shape_(shape) {}

  /// Empty unless it is time to ask for more.
  std::optional<Lead> note(const Read& read);

 private:
  struct Trail {
    Read last;
    bool from_start = false;  ///< Of its writer's bytes.
    bool backwards = false;
    bool crossed = false;  ///< From one writer to the next.
    std::uint64_t steps = 0;
    std::uint64_t even_steps = 0;  ///< In a row, with no gap or about the last.
    std::uint64_t last_gap = 0;
    std::uint64_t used = 0;
    std::uint64_t passed = 0;  ///< With the gaps.
    std::uint64_t due = 0;     ///< What it will have passed at the next lead.
    std::uint64_t touched = 0;
    std::uint64_t used_at_lead = 0, total_at_lead = 0;
  };
  struct Step {
    Trail* trail = nullptr;
    bool backwards = false;
    std::int64_t gap = 0;  ///< Below 0 if the trail has just passed the read, as on another thread.
  };

  Step nearest(const Read& read);
  Trail& begin(const Read& read);
  /// Under the writer of its last frame.
  Trail& file(const Trail& trail);
  void judge(bool orderly) { order_ += ((orderly ? 1 : 0) - order_) / 8; }
  Lead lead_of(Trail& trail) const;

  const Shape shape_;
  std::map<std::pair<TxnId, std::uint32_t>, std::vector<Trail>> by_writer_;
  std::uint64_t total_ = 0;  ///< The bytes of all reads, which serve as a clock.
  double order_ = 1;         ///< The share of recent reads that were on a trail.
};

}  // namespace cairn::client
