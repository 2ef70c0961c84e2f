#include "node/tasks/sweep.hpp"

#include <random>
#include <ranges>
#include <set>
#include <unordered_set>

#include "client/cluster/archived_frames.hpp"
#include "client/cluster/record_copies.hpp"
#include "client/segments/open_index.hpp"
#include "client/segments/shard_fetch.hpp"
#include "format/entry.hpp"

namespace cairn::node {
namespace {

constexpr Millis patience = 20s;

constexpr std::size_t batch_names = 250;

// More would not fit in a message.
constexpr std::size_t most_found = 500'000;

using PackIds = std::set<format::PackId>;
using Stage = commit::SweepTask::Stage;

void visit_borrowed_packs(Resources& node, const format::FrameRef& root, const std::stop_token& stop,
                          const std::function<void(const format::PackId&)>& visit) {
  client::SegmentReader reader(node.session, {patience, stop});
  format::visit_borrowed(client::open_index(reader, root, nullptr),
                         [&](const format::SegmentRef& segment) { visit(segment.id.pack); });
}

// The packs that a pruned version refers to, or as many as its index still shows. The index is deleted only
// after the data, so if some of it is gone, an earlier sweep has done the rest.
PackIds packs_of(Resources& node, const commit::SweepTask& task, const std::stop_token& stop) {
  const bool data = task.stage == Stage::data;
  PackIds packs;
  const auto note = [&](const format::SegmentRef& segment) {
    const format::PackId& pack = segment.id.pack;
    if ((pack.rank != format::index_rank) == data && task.portion.covers(pack)) packs.insert(pack);
  };
  client::SegmentReader reader(node.session, {patience, stop});
  const format::IndexReader index = client::open_index(reader, task.portion.root, nullptr);
  const auto read = attempt([&] {
    data ? format::visit_segments(index, note, task.portion.stretch)
         : format::visit_page_segments(index, note);
    format::visit_borrowed(index, note, task.portion.stretch);
  });
  if (!read.ok() && read.code() != Errc::not_found) raise(read.failure());
  return packs;
}

bool may_lose_data(Resources& node, const commit::SweepTask& task, TxnId txn, const std::stop_token& stop) {
  const auto owner = node.session.ask(commit::query::ByTxn{txn}, {patience, stop}).records;
  return !owner.empty() && commit::given_name(owner.front().run) == commit::given_name(task.run) &&
         owner.front().gone_for_good() && owner.front().version > task.spared_up_to;
}

void spare_needed(Resources& node, const commit::SweepTask& task, PackIds& packs,
                  const std::stop_token& stop) {
  const auto is_own = [&](const format::PackId& pack) {
    return pack.txn == task.portion.root.segment.id.pack.txn;
  };
  const auto spare = [&](const format::FrameRef& root, std::initializer_list<bool> kinds) {
    // It may have been pruned since this task was made, and still have heirs that need its packs.
    std::erase_if(packs, [&](const format::PackId& pack) { return pack.txn == root.segment.id.pack.txn; });
    client::SegmentReader reader(node.session, {patience, stop});
    const format::IndexReader kept = client::open_index(reader, root, nullptr);
    // Its own packs lie together in that table, and so do those that it borrowed.
    for (const bool own : kinds) {
      auto some = packs | std::views::filter([&](const format::PackId& pack) { return is_own(pack) == own; });
      if (some.empty()) continue;
      const auto [first, last] = std::ranges::minmax(some);
      format::visit_borrowed(
          kept, [&](const format::SegmentRef& segment) { packs.erase(segment.id.pack); }, first, last);
    }
  };
  for (const format::FrameRef& root : task.kept) spare(root, {true, false});
  // Indexes come from writers, so they could name any pack, another run's too.
  std::map<TxnId, bool> gone;
  std::erase_if(packs, [&](const format::PackId& pack) {
    const auto [known, fresh] = gone.try_emplace(pack.txn);
    if (fresh) known->second = may_lose_data(node, task, pack.txn, stop);
    return !known->second;
  });
  // If the base is purged or in cold storage, what it might need is left to the search for strays.
  if (task.base && !attempt([&] { spare(*task.base, {false}); }).ok())
    std::erase_if(packs, std::not_fn(is_own));
}

// Each batch waits for the time that its names are worth, so the next task cannot take that too.
void remove_all(Resources& node, Background& background, const std::set<std::string>& names,
                std::size_t names_per_s, const std::stop_token& stop) {
  // The names are in order, so each batch takes from all folders.
  std::vector<std::vector<std::string>> batches(divide_up(names.size(), std::min(batch_names, names_per_s)));
  for (std::size_t next = 0; const std::string& name : names)
    batches[next++ % batches.size()].push_back(name);
  std::vector<Background::Job> jobs;
  jobs.reserve(batches.size());
  Instant due = Clock::now();
  for (const auto& batch : batches) {
    due += Millis(batch.size() * 1000 / names_per_s);
    const auto remove = [&, due] {
      sleep_for(until(due), stop);
      node.archive->remove_all(batch, archive::task_patience(stop));
    };
    jobs.push_back({1, remove});
  }
  background.run_all(jobs, stop);
}

// The listings only propose names. It is the records and the kept indexes that say which may go.
void sweep_listed(Resources& node, Background& background, const commit::SweepTask& task,
                  const std::vector<TxnId>& ended, const std::stop_token& stop) {
  // Hashes take less memory than names, and a clash can only spare a pack.
  const std::hash<std::string> hash;
  std::unordered_set<std::size_t> needed;
  for (const format::FrameRef& root : task.kept)
    visit_borrowed_packs(node, root, stop,
                         [&](const format::PackId& pack) { needed.insert(hash(object_name(pack))); });
  for (const TxnId txn : ended) {
    std::set<std::string> strays;
    for (std::string& name : node.archive->list(client::folder_name(txn), archive::task_patience(stop))) {
      if (!needed.contains(hash(client::pack_name_in(name)))) strays.insert(std::move(name));
    }
    remove_all(node, background, strays, task.names_per_s, stop);
  }
}

void sweep_pruned(Resources& node, Background& background, const commit::SweepTask& task,
                  const std::stop_token& stop) {
  auto indexed = attempt([&] { return packs_of(node, task, stop); });
  // An index in cold storage can be deleted but not read. What it borrowed is left to the search for strays.
  const bool unreadable = indexed.code() == Errc::refused;
  if (unreadable && task.stage == Stage::data) {
    const TxnId txn = task.portion.root.segment.id.pack.txn;
    if (may_lose_data(node, task, txn, stop)) sweep_listed(node, background, task, {txn}, stop);
    return;
  }
  PackIds packs = unreadable ? PackIds() : std::move(indexed.value());
  spare_needed(node, task, packs, stop);
  std::set<std::string> names;
  for (const format::PackId& pack : packs) names.insert(object_name(pack));
  if (task.stage == Stage::index) {
    // An index that is half deleted no longer shows all of its own packs.
    const std::string name = object_name(task.portion.root.segment.id.pack);
    const std::string prefix = name.substr(0, name.find('-') + 1);
    std::ranges::move(node.archive->list(prefix, archive::task_patience(stop)),
                      std::inserter(names, names.end()));
    names.insert(client::record_copy_name(task.portion.root.segment.id.pack.txn));
  }
  remove_all(node, background, names, task.names_per_s, stop);
}

std::vector<TxnId> find_txns(Resources& node, const std::stop_token& stop) {
  const std::vector<TxnId> all = client::list_pack_folders(*node.archive, archive::task_patience(stop));
  std::vector<TxnId> found;
  std::ranges::sample(all, std::back_inserter(found), most_found, std::mt19937_64(random_u64()));
  return found;
}

}  // namespace

commit::TaskResult sweep(Resources& node, Background& background, const commit::SweepTask& task,
                         const std::stop_token& stop) {
  if (task.too_many_kept) {
    fail(Errc::refused, "over {} kept versions inherit from pruned ones; prune some of those too",
         commit::SweepTask::most_kept);
  }
  if (task.stage == Stage::look) return {};
  if (task.stage == Stage::find) return {.found = find_txns(node, stop)};
  if (task.stage == Stage::strays) {
    // A kept version whose index is gone may borrow any of them, and may be put back. They wait for its
    // prune.
    const auto swept = attempt([&] { sweep_listed(node, background, task, task.ended, stop); });
    if (!swept.ok() && !client::surely_gone(swept.code())) raise(swept.failure());
  } else {
    sweep_pruned(node, background, task, stop);
  }
  return {};
}

}  // namespace cairn::node
