#include "store/holdings.hpp"

namespace cairn::store {
namespace {

// Those that are passed over are looked for again and again: so many of the oldest, and as many in turns.
constexpr std::size_t passed_per_turn = 16;
constexpr Millis turn_lasts = 10s;

}  // namespace

File& Holdings::add_file(const FileName& name) {
  require(name.serial >= next_serial_, "files are added in the order of their serials");
  next_serial_ = name.serial + 1;
  File& file = *(files_[name.serial] = std::make_shared<File>(name));
  txns_.try_emplace(name.txn);
  Group& group = group_of(file);
  group.files[name.serial] = &file;
  group.open.push_back(&file);
  if (name.staged) staged_files_[name.serial] = &file;
  return file;
}

bool Holdings::deserves_table(std::uint64_t end) const { return end >= tuning_.seal_from_bytes; }

std::uint64_t Holdings::charge_for(std::uint64_t end, std::uint64_t records) const {
  return end + (deserves_table(end) ? table_bytes(records) : 0);
}

void Holdings::resize(File& file, std::uint64_t end, std::uint64_t records) {
  file.end = end;
  file.records = records;
  set_charge(file, charge_for(end, records));
  if (!file.closed && deserves_table(end)) to_close_[file.name.serial] = &file;
}

void Holdings::set_charge(File& file, std::uint64_t charge) {
  const std::uint64_t absorbed = std::min(file.slack, charge - std::min(charge, file.charge));
  file.slack -= absorbed;
  slack_bytes_ -= absorbed;
  const std::uint64_t change = charge - std::exchange(file.charge, charge);  // Wraps when it falls.
  used_bytes_ += change - absorbed;
  group_of(file).charge += change;
  if (pinned(file)) pinned_bytes_ += change;
}

void Holdings::close(File& file) {
  if (std::exchange(file.closed, true)) return;
  std::erase(group_of(file).open, &file);
  to_close_.erase(file.name.serial);
}

std::shared_ptr<File> Holdings::retire(File& file) {
  std::shared_ptr<File> kept = file.shared_from_this();
  close(file);
  for (std::uint32_t slot = 0; slot < file.entries.size(); ++slot) forget(file, slot);
  set_partly_read(file, false);
  if (pinned(file)) pinned_bytes_ -= file.charge;
  leaving_bytes_ += file.charge;
  file.retired = true;

  Group& group = group_of(file);
  group.charge -= file.charge;
  file.charge += retire_slack(file);
  group.files.erase(file.name.serial);
  staged_files_.erase(file.name.serial);
  files_.erase(file.name.serial);

  const Txn& txn = txns_.at(file.name.txn);
  if (txn.shards.files.empty() && txn.staged.files.empty()) {
    if (txn.age) by_age_.erase({*txn.age, file.name.txn});
    txns_.erase(file.name.txn);
  }
  return kept;
}

void Holdings::release(File& file) {
  release_bytes(file.charge);
  file.deleted = true;
}

void Holdings::bequeath(File& retired, File& heir) {
  heir.slack = std::exchange(retired.charge, 0);
  leaving_bytes_ -= heir.slack;
  slack_bytes_ += heir.slack;
  to_close_[heir.name.serial] = &heir;
}

std::uint64_t Holdings::retire_slack(File& file) {
  slack_bytes_ -= file.slack;
  leaving_bytes_ += file.slack;
  return std::exchange(file.slack, 0);
}

void Holdings::release_bytes(std::uint64_t bytes) {
  used_bytes_ -= bytes;
  leaving_bytes_ -= bytes;
}

Place Holdings::place_of(File& file, std::uint32_t slot) {
  return {&file, slot, static_cast<std::uint32_t>(PlaceHash()(file.entries[slot].id(file.name.txn)))};
}

bool Holdings::take_out(Places& places, File& file, std::uint32_t slot) {
  const auto found = places.find(file.entries[slot].id(file.name.txn));
  if (found == places.end() || found->file != &file || found->slot != slot) return false;
  places.erase(found);
  return true;
}

void Holdings::list(File& file, std::uint32_t slot) {
  txns_.at(file.name.txn).index.insert(place_of(file, slot));
  ++file.held;
  group_of(file).shard_bytes += file.entries[slot].length();
  group_of(file).hash_sum += format::hash_of(file.entries[slot].id(file.name.txn));
}

bool Holdings::unlist(File& file, std::uint32_t slot) {
  if (file.retired || !take_out(txns_.at(file.name.txn).index, file, slot)) return false;
  --file.held;
  group_of(file).shard_bytes -= file.entries[slot].length();
  group_of(file).hash_sum -= format::hash_of(file.entries[slot].id(file.name.txn));
  return true;
}

File* Holdings::publish(File& file, const Entry& entry) {
  const Place* earlier = locate(entry.id(file.name.txn));
  File* const displaced = earlier != nullptr ? earlier->file : nullptr;
  if (displaced != nullptr) forget(*displaced, earlier->slot);
  file.entries.push_back(entry);
  list(file, file.entries.size() - 1);
  return displaced;
}

const Place* Holdings::find(const format::ShardId& id) const {
  const Txn* txn = find_txn(id.segment.pack.txn);
  if (txn == nullptr) return nullptr;
  const auto found = txn->index.find(id);
  return found == txn->index.end() ? nullptr : &*found;
}

bool Holdings::forget(File& file, std::uint32_t slot) {
  if (unlist(file, slot)) return true;
  if (file.retired || !take_out(txns_.at(file.name.txn).unreadable, file, slot)) return false;
  --file.unreadable;
  return true;
}

bool Holdings::set_aside(File& file, std::uint32_t slot) {
  if (!unlist(file, slot)) return false;
  txns_.at(file.name.txn).unreadable.insert(place_of(file, slot));
  ++file.unreadable;
  return true;
}

void Holdings::restore(File& file, std::uint32_t slot) {
  if (file.unreadable > 0 && forget(file, slot)) list(file, slot);
}

const Place* Holdings::locate(const format::ShardId& id) const {
  if (const Place* held = find(id)) return held;
  const Txn* txn = find_txn(id.segment.pack.txn);
  if (txn == nullptr) return nullptr;
  const auto found = txn->unreadable.find(id);
  return found == txn->unreadable.end() ? nullptr : &*found;
}

void Holdings::set_partly_read(File& file, bool partly_read) {
  if (std::exchange(file.partly_read, partly_read) == partly_read) return;
  std::size_t& files = txns_.at(file.name.txn).partly_read_files;
  files = partly_read ? files + 1 : files - 1;
}

bool Holdings::may_have(const format::ShardId& id) const {
  const Txn* txn = find_txn(id.segment.pack.txn);
  return locate(id) != nullptr || (txn != nullptr && txn->partly_read_files > 0 && !is_staged(id));
}

void Holdings::allow_eviction(TxnId id, std::uint64_t age) {
  const auto found = txns_.find(id);
  if (found == txns_.end()) return;
  Txn& txn = found->second;
  if (txn.age) {
    by_age_.erase({*txn.age, id});
  } else {
    pinned_bytes_ -= txn.shards.charge;
  }
  txn.age = age;
  by_age_.emplace(age, id);
}

void Holdings::set_last(TxnId txn, bool last) {
  if (const auto found = txns_.find(txn); found != txns_.end()) found->second.last = last;
}

void Holdings::mark_trimmed(TxnId txn) { txns_.at(txn).trimmed = true; }

bool Holdings::trimmed(TxnId id) const {
  const Txn* txn = find_txn(id);
  return txn != nullptr && txn->trimmed;
}

bool Holdings::pinned(const File& file) const { return !file.name.staged && !txns_.at(file.name.txn).age; }

std::uint64_t Holdings::pinned_bytes() const {
  std::uint64_t bytes = pinned_bytes_;
  for (const TxnId id : kept_) {
    if (const Txn* txn = find_txn(id)) bytes += txn->staged.charge + (txn->age ? txn->shards.charge : 0);
  }
  return bytes;
}

std::uint64_t Holdings::claimed_against(TxnId read, std::uint64_t room_ahead_bytes) const {
  const bool restarts = spared_.contains(read);
  const std::set<TxnId> in_use = restarts ? std::set<TxnId>() : staged_in_use();
  std::uint64_t bytes = restarts ? 0 : room_ahead_bytes;
  for (const auto& [id, txn] : txns_) {
    const bool stays = kept_.contains(id) || spared_.contains(id);
    if (stays || !txn.age) bytes += txn.shards.charge;
    if (stays || in_use.contains(id)) bytes += txn.staged.charge;
  }
  return bytes;
}

std::uint64_t Holdings::immovable_bytes(const format::ShardId& incoming) const {
  const TxnId id = incoming.segment.pack.txn;
  const Txn* own = is_staged(incoming) && !kept_.contains(id) ? find_txn(id) : nullptr;
  return pinned_bytes() + (own != nullptr ? own->staged.charge : 0);
}

std::set<TxnId> Holdings::staged_in_use() const {
  const Instant stale = Clock::now() - tuning_.staged_stale_after;
  std::set<TxnId> txns;
  for (const auto& [serial, file] : staged_files_) {
    if (file->used >= stale) txns.insert(file->name.txn);
  }
  return txns;
}

File* Holdings::victim(const format::ShardId& incoming) const {
  // Staged copies go first. But neither a writer nor another stage may undo one that is under way while old
  // shards sit idle, so a transaction's copies go last while any of them is in use.
  const std::set<TxnId> in_use = staged_in_use();
  File* last_resort = nullptr;
  File* first_passed = nullptr;
  File* first_spared = nullptr;
  const auto passes = [&](File* file) {
    if (is_staged(incoming) && spared_.contains(file->name.txn)) {
      if (first_spared == nullptr) first_spared = file;
      return true;
    }
    if (first_passed == nullptr && is_last(file->name.txn)) first_passed = file;
    return is_last(file->name.txn);
  };
  for (const auto& [serial, file] : staged_files_) {
    const TxnId txn = file->name.txn;
    if (kept_.contains(txn) || (is_staged(incoming) && txn == incoming.segment.pack.txn)) continue;
    if (passes(file)) continue;
    if (!in_use.contains(txn)) return file;
    if (last_resort == nullptr) last_resort = file;
  }
  for (const auto& [age, txn] : by_age_) {
    const Files& files = txns_.at(txn).shards.files;
    if (!files.empty() && !kept_.contains(txn) && !passes(files.begin()->second))
      return files.begin()->second;
  }
  if (last_resort != nullptr) return last_resort;
  return first_passed != nullptr ? first_passed : first_spared;
}

Holdings::Line Holdings::line_for(std::uint64_t bytes, std::size_t most,
                                  const std::set<TxnId>& spared) const {
  Line line;
  std::vector<TxnId> passed;
  const auto add = [&](TxnId txn, const Files& files) {
    if (bytes == 0 || most == 0 || files.empty() || kept_.contains(txn)) return;
    if (is_last(txn) && !spared.contains(txn)) return passed.push_back(txn);
    line.txns.insert(txn);
    if (spared.contains(txn)) return;
    --most;
    for (auto file = files.begin(); file != files.end() && bytes > 0; ++file) {
      line.files.push_back(file->second);
      bytes -= std::min(bytes, file->second->charge);
    }
  };
  std::set<TxnId> met = staged_in_use();
  for (const auto& [serial, file] : staged_files_) {
    if (const TxnId txn = file->name.txn; met.insert(txn).second) add(txn, txns_.at(txn).staged.files);
  }
  for (auto old = by_age_.begin(); old != by_age_.end() && bytes > 0 && most > 0; ++old)
    add(old->second, txns_.at(old->second).shards.files);

  line.passes = !passed.empty();
  const std::size_t turn = Clock::now().time_since_epoch() / turn_lasts;
  for (std::size_t place = 0; place < std::min(passed.size(), passed_per_turn); ++place)
    line.txns.insert({passed[place], passed[(turn * passed_per_turn + place) % passed.size()]});
  return line;
}

std::vector<File*> Holdings::files_of(TxnId id) const {
  std::vector<File*> files;
  if (const Txn* txn = find_txn(id)) {
    for (const auto& [serial, file] : txn->shards.files) files.push_back(file);
    for (const auto& [serial, file] : txn->staged.files) files.push_back(file);
  }
  return files;
}

std::size_t Holdings::file_count(TxnId id) const {
  const Txn* txn = find_txn(id);
  return txn != nullptr ? txn->shards.files.size() + txn->staged.files.size() : 0;
}

std::vector<File*> Holdings::open_files(TxnId id, bool staged) const {
  const Txn* txn = find_txn(id);
  if (txn == nullptr) return {};
  return staged ? txn->staged.open : txn->shards.open;
}

std::vector<File*> Holdings::files_to_close() const {
  std::vector<File*> files;
  files.reserve(to_close_.size());
  for (const auto& [serial, file] : to_close_) files.push_back(file);
  return files;
}

std::uint64_t Holdings::shard_charge(TxnId id) const {
  const Txn* txn = find_txn(id);
  return txn != nullptr ? txn->shards.charge : 0;
}

std::vector<format::ShardId> Holdings::inventory(TxnId id) const {
  std::vector<format::ShardId> ids;
  const Txn* txn = find_txn(id);
  if (txn == nullptr) return ids;
  ids.reserve(txn->index.size());
  for (const auto& [serial, file] : txn->shards.files) {
    const bool all_held = file->held == file->entries.size();
    for (const Entry& entry : file->entries) {
      const Place* place = all_held ? nullptr : find(entry.id(id));
      if (all_held || (place != nullptr && &place->entry() == &entry)) ids.push_back(entry.id(id));
    }
  }
  return ids;
}

std::vector<TxnUsage> Holdings::txn_usage() const {
  std::vector<TxnUsage> usage;
  usage.reserve(txns_.size());
  for (const auto& [id, txn] : txns_) {
    usage.push_back({id, txn.shards.shard_bytes, txn.staged.shard_bytes, txn.trimmed, txn.age.has_value(),
                     txn.age.value_or(0), txn.shards.hash_sum, txn.staged.hash_sum, kept_.contains(id)});
  }
  return usage;
}

const Holdings::Txn* Holdings::find_txn(TxnId txn) const {
  const auto found = txns_.find(txn);
  return found == txns_.end() ? nullptr : &found->second;
}

Holdings::Group& Holdings::group_of(const File& file) {
  Txn& txn = txns_.at(file.name.txn);
  return file.name.staged ? txn.staged : txn.shards;
}

}  // namespace cairn::store
