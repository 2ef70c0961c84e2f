#include "node/sweep.hpp"

#include <set>

#include "client/read/open_index.hpp"
#include "format/entry.hpp"

namespace cairn::node {
namespace {

constexpr Millis patience = 20s;

using Packs = std::set<format::PackId>;

// The packs that a pruned version refers to, or as many as its index still shows. The index is deleted only
// after the data, so if some of it is gone, an earlier sweep has done the rest.
Packs packs_of(Resources& node, const commit::SweepTask& task, const std::stop_token& stop) {
  const bool data = task.stage == commit::SweepTask::Stage::data;
  Packs packs;
  const auto note = [&](const format::SegmentRef& segment) {
    const format::PackId& pack = segment.id.pack;
    if ((pack.rank != format::index_rank) == data && task.portion.covers(pack)) packs.insert(pack);
  };
  client::SegmentReader reader(node.session, {patience, stop});
  const format::IndexReader index = client::open_index(reader, task.portion.root, nullptr);
  const auto read = attempt([&] {
    format::visit_segments(index, note);
    format::visit_borrowed(index, note);
  });
  if (!read.ok() && read.code() != Errc::not_found) raise(read.failure());
  return packs;
}

void spare_needed(Resources& node, const commit::SweepTask& task, Packs& packs, const std::stop_token& stop) {
  for (const format::FrameRef& root : task.kept) {
    // It may have been pruned since this task was made, and still have heirs that need its packs.
    std::erase_if(packs, [&](const format::PackId& pack) { return pack.txn == root.segment.id.pack.txn; });
    if (packs.empty()) return;
    client::SegmentReader reader(node.session, {patience, stop});
    format::visit_borrowed(client::open_index(reader, root, nullptr),
                           [&](const format::SegmentRef& segment) { packs.erase(segment.id.pack); });
  }
  // Indexes come from writers, so they could name any pack, another run's too.
  std::map<TxnId, bool> gone;
  std::erase_if(packs, [&](const format::PackId& pack) {
    const auto [known, fresh] = gone.try_emplace(pack.txn);
    if (fresh) {
      const auto owner = node.session.ask(commit::query::ByTxn{pack.txn}, {patience, stop}).records;
      known->second = !owner.empty() && owner.front().run == task.run && owner.front().gone_for_good();
    }
    return !known->second;
  });
}

}  // namespace

void sweep(Resources& node, Background& background, const commit::SweepTask& task,
           const std::stop_token& stop) {
  Packs packs = packs_of(node, task, stop);
  spare_needed(node, task, packs, stop);
  std::set<std::string> names;
  for (const format::PackId& pack : packs) names.insert(object_name(pack));
  if (task.stage == commit::SweepTask::Stage::index) {
    // An index that is half deleted no longer shows all of its own packs.
    const std::string name = object_name(task.portion.root.segment.id.pack);
    const std::string prefix = name.substr(0, name.find('-') + 1);
    std::ranges::move(node.archive->list(prefix, {patience, stop}), std::inserter(names, names.end()));
  }
  std::vector<Background::Job> jobs;
  jobs.reserve(names.size());
  for (const std::string& name : names)
    jobs.push_back({1, [&] { node.archive->remove(name, {patience, stop}); }});
  background.run_all(jobs, stop);
}

}  // namespace cairn::node
