#include "node/common/background.hpp"

#include <algorithm>

#include "client/segments/open_index.hpp"
#include "format/entry.hpp"
#include "format/frame.hpp"

namespace cairn::node {

void visit_portion(const commit::Portion& portion, client::SegmentReader& reader,
                   const std::function<void(const format::SegmentRef&)>& visit) {
  const auto note = [&](const format::SegmentRef& segment) {
    // The table comes from writers. If it named another version's pack, the drain would overwrite that.
    if (segment.id.pack.txn != portion.root.segment.id.pack.txn)
      fail(Errc::corrupt, "the segment table names another version's segment");
    if (portion.covers(segment.id.pack)) visit(segment);
  };
  format::visit_segments(client::open_index(reader, portion.root, nullptr), note, portion.stretch);
}

void survey_segments(client::Links& links, const std::shared_ptr<const commit::ClusterMap>& map,
                     const std::vector<format::SegmentRef>& segments,
                     const std::function<void(const client::Survey::Finding&)>& visit,
                     std::span<const NodeId> copy_on) {
  client::Survey survey(
      links, map, [&](NodeId other) { return map->up(other); }, {.silence = commit::timing::node_silence},
      [&](const std::vector<client::Survey::Finding>& findings) { std::ranges::for_each(findings, visit); });
  for (const format::SegmentRef& segment : segments) survey.add(segment, true, copy_on);
  survey.settle();
}

void refuse_gaps(ByteView frames) {
  if (!format::gaps_in(frames).empty()) fail(Errc::lost, "only some frames of a segment are left");
}

void Background::run_all(const std::vector<Job>& jobs, const std::stop_token& stop, Owner owner) {
  std::mutex mutex;
  std::condition_variable ended;
  std::size_t left = jobs.size();
  Status trouble;
  const auto run = [&](const Job& job) {
    std::unique_lock lock(mutex);
    if (trouble.ok()) {
      lock.unlock();
      const auto result = attempt([&] {
        check_stop(stop);
        job.work();
      });
      lock.lock();
      if (!result.ok() && trouble.ok()) trouble = result.failure();
    }
    if (--left == 0) ended.notify_one();
  };
  for (const Job& job : jobs) {
    memory_.acquire(
        job.memory_bytes,
        [this, owner, &run, &job](const Budget::Share& share) {
          pool_.run([&run, &job, share] { run(job); }, owner);
        },
        owner);
  }
  std::unique_lock lock(mutex);
  ended.wait(lock, [&] { return left == 0; });
  if (!trouble.ok()) raise(trouble);
}

}  // namespace cairn::node
