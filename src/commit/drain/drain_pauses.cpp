#include "commit/drain/drain_pauses.hpp"

#include "commit/core/look_portions.hpp"
#include "commit/protocol/drain_share.hpp"

namespace cairn::commit {
namespace {

// Far below the time for which an archive bears a silent upload.
constexpr Millis longest_drain_pause = 2s;
constexpr Millis shortest_drain_pause = 100ms;
// A part of each pause passes while the sockets empty, and while the smaller version finds its packs.
constexpr double pause_margin = 2;

}  // namespace

void DrainPauses::advance(const std::vector<const Record*>& uploading, std::uint64_t bytes_per_s) {
  const auto size = [](const Record* record) { return record->totals.stored_bytes; };
  const std::uint64_t largest = uploading.empty() ? 0 : size(std::ranges::max(uploading, {}, size));
  PauseTask pause;
  std::set<std::string_view> large_runs;
  for (const Record* record : uploading) {
    if (size(record) <= std::max<std::uint64_t>(largest / 2, small_drain_bytes)) continue;
    pause.txns.insert(record->txn);
    large_runs.insert(record->run);
  }
  std::map<TxnId, double> owed;
  double all_owed = 0;
  for (const Record* record : uploading) {
    // With more packs, it gets its half of the nodes' uploads.
    if (large_runs.empty() || large_runs.contains(record->run) ||
        packs_of(*record) > std::uint64_t{few_packs} * state_.roster.size())
      continue;
    const auto known = owed_.find(record->txn);
    all_owed += owed[record->txn] =
        known != owed_.end() ? known->second : pause_margin * static_cast<double>(size(record));
  }
  owed_ = std::move(owed);

  const Millis now = state_.now;
  if (owed_.empty()) ends_ = std::min(ends_, now);
  if (now >= ends_) end();
  if (now < ends_ + (ends_ - began_) || bytes_per_s == 0) return;
  const double needed_ms = all_owed * 1000 / static_cast<double>(bytes_per_s);
  const double given_ms = std::min<double>(needed_ms, longest_drain_pause.count());
  pause.time = Millis(static_cast<Millis::rep>(given_ms));
  if (pause.time < shortest_drain_pause) return;
  for (auto& [txn, bytes] : owed_) bytes *= 1 - given_ms / needed_ms;
  began_ = now;
  ends_ = now + pause.time;
  for (const NodeId node : state_.roster.up_nodes()) pauses_.push_back(state_.tasks.start(pause, node));
}

}  // namespace cairn::commit
