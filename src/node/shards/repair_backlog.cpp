#include "node/shards/repair_backlog.hpp"

#include "client/segments/open_index.hpp"
#include "node/common/background.hpp"

namespace cairn::node {
namespace {

constexpr Millis survey_retry = 1s;

}  // namespace

void RepairBacklog::doubt(const commit::Record& record) {
  const std::lock_guard lock(mutex_);
  doubted_.try_emplace(record.txn, record.root, record.totals);
}

void RepairBacklog::forget(TxnId txn) {
  const std::lock_guard lock(mutex_);
  doubted_.erase(txn);
}

std::uint64_t RepairBacklog::recount(const store::Usage& usage) {
  const std::lock_guard lock(mutex_);
  if (doubted_.empty()) {
    awaits_slots_ = false;
    committed_ = 0;
    return owed_ = bequeathed_.load();
  }
  const auto map = node_.links().map();
  note_slots(*map);
  std::map<TxnId, std::uint64_t> holdings;
  for (const store::TxnUsage& txn : usage.txns) holdings[txn.txn] = txn.shard_bytes;

  double known = 0;
  double guessed = 0;
  for (auto& [txn, version] : doubted_) {
    const auto held = static_cast<double>(holdings[txn]);
    if (const auto& part = version.part) {
      const auto due = static_cast<double>(part->shard_bytes);
      if (held < due) known += static_cast<double>(part->disk_bytes) * (1 - held / due);
      continue;
    }
    guessed += static_cast<double>(version.totals.footprint) * even_share_ - held;
    if (Clock::now() >= version.retry_at && !std::exchange(version.surveying, true))
      surveyor_.run([this, txn] { survey(txn); });
  }
  // Until the tables are read, a node that has its even share is taken to lack little, and an empty one to
  // lack twice that share.
  committed_ = static_cast<std::uint64_t>(known + 2 * std::max(guessed, 0.0));
  owed_ = bequeathed_ + committed_;
  awaits_slots_ = even_share_ == 0 && map->takes_shards(node_.self);
  return owed_;
}

void RepairBacklog::note_slots(const commit::ClusterMap& map) {
  if (std::exchange(groups_, map.stamp.groups) == map.stamp.groups) return;
  Slots slots(map.groups.size());
  double own = 0;
  double all = 0;
  for (std::size_t group = 0; group < slots.size(); ++group) {
    for (std::size_t place = 0; place < map.groups[group].size(); ++place) {
      const commit::Slot& slot = map.groups[group][place];
      if (slot.empty()) continue;
      ++all;
      if (slot.front() != node_.self) continue;
      ++own;
      slots[group] |= 1U << place;
    }
  }
  even_share_ = own / std::max(all, 1.0);
  if (std::exchange(slots_, slots) == slots) return;
  for (auto& [txn, version] : doubted_) version.part.reset();
}

void RepairBacklog::survey(TxnId txn) {
  std::unique_lock lock(mutex_);
  if (!doubted_.contains(txn)) return;
  const format::FrameRef root = doubted_.at(txn).root;
  const Slots slots = slots_;
  lock.unlock();
  auto part = attempt([&] { return part_of(root, slots); });
  lock.lock();
  const auto found = doubted_.find(txn);
  if (found == doubted_.end()) return;
  Doubted& version = found->second;
  version.surveying = false;
  // Repair reads the same index, and reports why it cannot.
  if (!part.ok()) version.retry_at = Clock::now() + survey_retry;
  if (part.ok() && slots == slots_) version.part = part.value();
}

RepairBacklog::Part RepairBacklog::part_of(const format::FrameRef& root, const Slots& slots) const {
  client::SegmentReader reader(node_.session, {background_patience, node_.stop()});
  const format::SlotTable table = format::read_slot_table(client::open_index(reader, root, nullptr));
  Part part;
  for (std::size_t group = 0; group < slots.size(); ++group)
    part += table.in({static_cast<std::uint16_t>(group), slots[group]});
  return part;
}

}  // namespace cairn::node
