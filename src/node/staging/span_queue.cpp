#include "node/staging/span_queue.hpp"

#include "base/result.hpp"
#include "format/pack_numbers.hpp"

namespace cairn::node {
namespace {

// One request takes no more of the queue than leaves work for this many streams.
constexpr std::size_t streams_kept_busy = 32;

bool adjoins(const format::SegmentRef& first, const format::SegmentRef& second) {
  return first.id.pack == second.id.pack && first.id.offset + first.length == second.id.offset &&
         format::span_hash(first.id) == format::span_hash(second.id);
}

}  // namespace

void SpanQueue::add(Fetch fetch) {
  const std::lock_guard lock(mutex_);
  const format::SegmentRef segment = fetch.segment;
  const auto [entry, fresh] = waiting_.emplace(segment, Waiting{std::move(fetch)});
  require(fresh, "a segment is fetched once at a time");
  backlog_ += segment.length;
  if (entry == waiting_.begin() || !adjoins(std::prev(entry)->first, segment)) queue(entry->second);
}

void SpanQueue::queue(Waiting& first) {
  if (std::exchange(first.queued, true)) return;
  const format::SegmentRef& segment = first.fetch.segment;
  window_.run(segment.length, first.fetch.client, std::bind_front(&SpanQueue::transfer, this, segment));
  backlog_ -= segment.length;
}

std::vector<SpanQueue::Fetch> SpanQueue::take_run(const format::SegmentRef& first) {
  const std::lock_guard lock(mutex_);
  const std::size_t most = 1 + waiting_.size() / streams_kept_busy;
  std::vector<Fetch> run;
  for (auto next = waiting_.find(first); next != waiting_.end(); next = waiting_.erase(next)) {
    if (run.size() == most || (!run.empty() && !adjoins(run.back().segment, next->first))) {
      queue(next->second);
      break;
    }
    if (next->second.queued) backlog_ += next->first.length;
    run.push_back(std::move(next->second.fetch));
  }
  if (!run.empty()) backlog_ -= first.length;
  return run;
}

void SpanQueue::transfer(const format::SegmentRef& first, const TransferWindow::Progress& progress) {
  std::vector<Fetch> run = take_run(first);
  if (run.size() == 1) return run.front().alone(progress);
  const std::size_t delivered = run.empty() ? 0 : fetch_run_(run, progress);
  for (std::size_t next = 0; next < run.size(); ++next) {
    // Each finds out for itself what a failure means.
    Fetch& fetch = run[next];
    if (next >= delivered) window_.run(fetch.segment.length, fetch.client, std::move(fetch.alone));
    if (next > 0) backlog_ -= fetch.segment.length;
  }
}

}  // namespace cairn::node
