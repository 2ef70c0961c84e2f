#include "store/disk_set.hpp"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <future>
#include <map>
#include <numeric>
#include <set>
#include <thread>

#include "store/disk.hpp"
#include "store/state.hpp"

namespace cairn::store {
namespace {

namespace fs = std::filesystem;

// Two stores in one folder would repeat each other's serials, and neither could be opened again.
void create_distinct(const std::vector<fs::path>& folders) {
  for (auto folder = folders.begin(); folder != folders.end(); ++folder) {
    (void)attempt([&] { open_disk(*folder); });  // A failure comes again when its store is opened.
    for (const fs::path& earlier : std::span(folders.begin(), folder)) {
      if (std::error_code unknown; equivalent(earlier, *folder, unknown))
        fail(Errc::invalid, "{} and {} are one folder; list each disk once", earlier.string(),
             folder->string());
    }
  }
}

// Folders on one file system share its size. One that cannot be examined counts as the largest, so that the
// others keep the parts that they had.
std::vector<double> weights_of(const std::vector<fs::path>& folders) {
  std::vector<double> weights(folders.size());
  std::multimap<dev_t, std::size_t> devices;
  for (std::size_t disk = 0; disk < folders.size(); ++disk) {
    std::error_code error;
    const fs::space_info space = fs::space(folders[disk], error);
    struct stat status{};
    if (error || stat(folders[disk].c_str(), &status) != 0) continue;
    weights[disk] = static_cast<double>(space.capacity);
    devices.emplace(status.st_dev, disk);
  }
  const auto sharers = [&](dev_t device) { return static_cast<double>(devices.count(device)); };
  for (const auto& [device, disk] : devices) weights[disk] /= sharers(device);
  std::ranges::replace(weights, 0.0, std::max(1.0, std::ranges::max(weights)));
  return weights;
}

void add_to(TxnUsage& sum, const TxnUsage& part) {
  sum.shard_bytes += part.shard_bytes;
  sum.staged_bytes += part.staged_bytes;
  sum.shard_sum += part.shard_sum;
  sum.staged_sum += part.staged_sum;
  sum.trimmed |= part.trimmed;
  sum.evictable &= part.evictable;
  sum.age = std::max(sum.age, part.age);
}

}  // namespace

DiskSet::DiskSet(const std::vector<fs::path>& folders, std::uint64_t capacity_bytes,
                 std::uint64_t scrub_bytes_per_s) {
  create_distinct(folders);
  const std::vector<double> weights = weights_of(folders);
  const double total = std::reduce(weights.begin(), weights.end());
  std::vector<std::future<std::unique_ptr<ShardStore>>> opening;
  for (std::size_t disk = 0; disk < folders.size(); ++disk) {
    const auto part =
        static_cast<std::uint64_t>(static_cast<double>(capacity_bytes) * (weights[disk] / total));
    const StoreOptions options{folders[disk], part, scrub_bytes_per_s};
    opening.push_back(
        std::async(std::launch::async, [options] { return std::make_unique<ShardStore>(options); }));
  }
  for (auto& future : opening) {
    auto disk = attempt([&] { return future.get(); });
    if (disk.ok()) {
      disks_.push_back(std::move(disk.value()));
      continue;
    }
    unopened_.push_back(disk.failure().message);
    if (disk.code() == Errc::refused || unopened_.size() == folders.size()) raise(disk.failure());
    spdlog::error("a disk is left out: {}", unopened_.back());
  }
  forget_conflicting_copies();
  share_evictions();
}

DiskSet::DiskSet(std::vector<std::unique_ptr<ShardStore>> disks) : disks_(std::move(disks)) {
  forget_conflicting_copies();
  share_evictions();
}

DiskSet::~DiskSet() {
  closing_ = true;
  while (crossing_ > 0) std::this_thread::yield();
  disks_.clear();
}

bool DiskSet::unless_closing(const std::function<void()>& work) {
  ++crossing_;
  const bool open = !closing_;
  if (open) work();
  --crossing_;
  return open;
}

// A disk that had failed may bring back a wrong shard that was replaced on another. Nothing here shows which
// is right, so repair rebuilds it.
void DiskSet::forget_conflicting_copies() {
  if (disks_.size() == 1) return;
  for (const TxnUsage& txn : usage().txns) {
    std::vector<format::ShardId> ids = inventory(txn.txn);
    std::ranges::sort(ids);
    for (auto twice = ids.begin(); (twice = std::adjacent_find(twice, ids.end())) != ids.end(); ++twice) {
      std::set<std::uint32_t> checksums;
      for (const auto& disk : disks_) {
        if (const auto header = disk->header_of(*twice)) checksums.insert(header->checksum);
      }
      if (checksums.size() < 2) continue;
      for (const auto& disk : disks_) disk->forget(*twice);
    }
  }
}

// A disk forgets a transaction with its last file, so the others must remember that some shards are gone.
void DiskSet::share_evictions() {
  for (const auto& disk : disks_) {
    disk->on_wholly_evicted([this](TxnId txn) {
      unless_closing([&] {
        for (const auto& other : disks_) other->mark_trimmed(txn);
      });
    });
  }
}

DiskSet::Disks DiskSet::working() const {
  Disks disks;
  for (const auto& disk : disks_) {
    if (disk->room()) disks.push_back(disk.get());
  }
  return disks;
}

void DiskSet::put(Buffer record, Priority priority, Callback<Done> done) {
  start({std::move(record), priority, std::move(done)});
}

void DiskSet::replace(Buffer record, Callback<Done> done) {
  const auto header = attempt([&] { return format::check_shard(record); });
  header.ok() ? start({std::move(record), Priority::background, std::move(done), true})
              : done(header.failure());
}

// One write of an ID runs at a time, or two disks could each take other bytes for it.
void DiskSet::start(Put put) {
  auto header = attempt([&] { return format::read_shard_header(put.record); });
  Disks disks = working();
  if (disks.empty() || !header.ok())
    return disks_.front()->put(std::move(put.record), put.priority, std::move(put.done));
  const format::ShardId id = header.value().id;
  {
    const std::lock_guard lock(mutex_);
    if (const auto [first, fresh] = writing_.try_emplace(id); !fresh)
      return first->second.push_back(std::move(put));
  }
  Disks holders;
  std::ranges::copy_if(disks, std::back_inserter(holders), [&](const ShardStore* disk) {
    return put.replaces ? disk->may_have(id) : disk->holds(id);
  });
  if (!holders.empty()) {
    if (!put.replaces) {
      end_write(id);
      return compare(*holders.front(), std::move(put));
    }
    for (ShardStore* holder : holders) holder->forget(id);
    // A restart may come before the old shard is erased. On its own disk the new one then wins.
    disks = {holders.front()};
  }
  put_on(std::move(disks), id, std::move(put.record), put.priority,
         [this, id, done = std::move(put.done)](Result<Done> written) {
           end_write(id);
           done(std::move(written));
         });
}

void DiskSet::end_write(const format::ShardId& id) {
  std::unique_lock lock(mutex_);
  std::vector<Put> repeats = std::move(writing_.extract(id).mapped());
  lock.unlock();
  for (Put& repeat : repeats) {
    if (!unless_closing([&] { start(repeat); })) repeat.done(closing());
  }
}

void DiskSet::compare(ShardStore& holder, Put put) {
  auto header = attempt([&] { return format::check_shard(put.record); });
  if (!header.ok()) return put.done(header.failure());
  const format::ShardId id = header.value().id;
  holder.read(id, 0, holder.length_of(id).value_or(0), true, put.priority, [this, put](Result<Buffer> held) {
    if (held.code() == Errc::corrupt || held.code() == Errc::not_found || held.code() == Errc::io) {
      // It is held no longer, so this one takes its place.
      if (!unless_closing([&] { start(put); })) put.done(closing());
    } else if (!held.ok()) {
      put.done(held.failure());
    } else if (text_of(held.value()) == text_of(put.record).substr(format::shard_header_bytes)) {
      put.done(Done{});
    } else {
      put.done(
          failure(Errc::invalid, "a node already holds other bytes under the name of one of its shards"));
    }
  });
}

// The draw is weighted by free room, so the disks write side by side and fill up together.
void DiskSet::put_on(Disks disks, const format::ShardId& id, Buffer record, Priority priority,
                     Callback<Done> done) {
  std::vector<std::uint64_t> ends;
  for (const ShardStore* disk : disks)
    ends.push_back((ends.empty() ? 0 : ends.back()) + disk->room().value_or(Room{}).free_bytes + 1);
  const std::uint64_t draw = format::hash_of(id) % ends.back();
  const auto chosen = disks.begin() + (std::ranges::upper_bound(ends, draw) - ends.begin());
  ShardStore& disk = **chosen;
  disks.erase(chosen);
  if (disks.empty()) return disk.put(std::move(record), priority, std::move(done));

  disk.put(record, priority, [=, this, done = std::move(done)](Result<Done> put) {
    if (put.code() != Errc::buffer_full && put.code() != Errc::io) return done(std::move(put));
    if (!unless_closing([&] { put_on(disks, id, record, priority, done); })) done(std::move(put));
  });
}

void DiskSet::abandon_puts(const Status& why) {
  for (const auto& disk : disks_) disk->abandon_puts(why);
}

void DiskSet::read(const format::ShardId& id, std::uint32_t offset, std::uint32_t length, bool verify,
                   Priority priority, Callback<Buffer> done) {
  // What a failed disk still gives is checked like any other bytes.
  const auto merit = [&](const auto& disk) {
    return disk->holds(id) ? (disk->room() ? 3 : 2) : (disk->may_have(id) ? 1 : 0);
  };
  const auto& source = *std::ranges::max_element(disks_, {}, merit);
  if (!unopened_.empty() && !is_staged(id) && merit(source) == 0)
    return done(failure(Errc::io, "a disk that may have the shard is left out: {}", unopened_.front()));
  source->read(id, offset, length, verify, priority, std::move(done));
}

bool DiskSet::holds(const format::ShardId& id) const {
  return std::ranges::any_of(disks_, [&](const auto& disk) { return disk->holds(id); });
}

std::vector<format::ShardId> DiskSet::inventory(TxnId txn) const {
  std::vector<format::ShardId> all;
  for (const ShardStore* disk : working()) std::ranges::copy(disk->inventory(txn), std::back_inserter(all));
  return all;
}

std::optional<format::ShardHeader> DiskSet::header_of(const format::ShardId& id) const {
  for (const ShardStore* disk : working()) {
    if (const auto header = disk->header_of(id)) return header;
  }
  return std::nullopt;
}

std::vector<std::uint32_t> DiskSet::find(const std::vector<format::ShardId>& ids) const {
  const Disks disks = working();
  std::vector<std::uint32_t> places;
  for (std::uint32_t place = 0; place < ids.size(); ++place) {
    if (std::ranges::any_of(disks, [&](const ShardStore* disk) { return disk->holds(ids[place]); }))
      places.push_back(place);
  }
  return places;
}

std::vector<std::uint32_t> DiskSet::find_doubtful(const std::vector<format::ShardId>& ids) const {
  const std::vector<std::uint32_t> held = find(ids);
  std::vector<std::uint32_t> places;
  for (std::uint32_t place = 0; place < ids.size(); ++place) {
    const auto may_have = [&](const auto& disk) { return disk->may_have(ids[place]); };
    if (!std::ranges::binary_search(held, place) &&
        (!unopened_.empty() || std::ranges::any_of(disks_, may_have)))
      places.push_back(place);
  }
  return places;
}

std::optional<Room> DiskSet::room() const {
  std::optional<Room> sum;
  for (const auto& disk : disks_) {
    const auto room = disk->room();
    if (!room) continue;
    const Room before = sum.value_or(Room{});
    sum = {before.free_bytes + room->free_bytes, before.capacity_bytes + room->capacity_bytes};
  }
  return sum;
}

Usage DiskSet::usage() const {
  const Disks disks = working();
  if (disks.empty()) return disks_.front()->usage();
  Usage sum{.damage = unopened_.size()};
  std::map<TxnId, TxnUsage> txns;
  std::uint64_t free_bytes = 0;
  for (const auto& disk : disks_) {
    const Usage part = disk->usage();
    sum.damage += part.damage;
    for (const auto& [txn, damage] : part.damage_by_txn) sum.damage_by_txn[txn] += damage;
    if (std::ranges::count(disks, disk.get()) == 0) {
      ++sum.damage;
      continue;
    }
    sum.capacity_bytes += part.capacity_bytes;
    sum.used_bytes += part.used_bytes;
    sum.pinned_bytes += part.pinned_bytes;
    sum.out_of_space |= part.out_of_space;
    if (!part.out_of_space)
      free_bytes += part.capacity_bytes - std::min(part.capacity_bytes, part.pinned_bytes);
    for (const TxnUsage& txn : part.txns) {
      if (const auto [known, fresh] = txns.try_emplace(txn.txn, txn); !fresh) add_to(known->second, txn);
    }
  }
  // Until the other disks are nearly full, they take the shards.
  sum.out_of_space &= free_bytes <= sum.capacity_bytes / 24;
  for (const auto& [id, txn] : txns) sum.txns.push_back(txn);
  return sum;
}

void DiskSet::allow_eviction(TxnId txn, std::uint64_t age) {
  for (const auto& disk : disks_) disk->allow_eviction(txn, age);
}

void DiskSet::keep(const std::set<TxnId>& txns) {
  for (const auto& disk : disks_) disk->keep(txns);
}

void DiskSet::spare_from_readers(const std::set<TxnId>& txns) {
  for (const auto& disk : disks_) disk->spare_from_readers(txns);
}

std::uint64_t DiskSet::room_for_readers(TxnId txn) const {
  std::uint64_t bytes = 0;
  for (const ShardStore* disk : working()) bytes += disk->room_for_readers(txn);
  return bytes;
}

void DiskSet::evict_last(const std::map<TxnId, bool>& txns) {
  for (const auto& disk : disks_) disk->evict_last(txns);
}

void DiskSet::guard_evictions(const EvictionCheck& may_evict) {
  for (const auto& disk : disks_) disk->guard_evictions(may_evict);
}

void DiskSet::resume_puts() {
  for (const auto& disk : disks_) disk->resume_puts();
}

std::set<TxnId> DiskSet::next_evicted(std::uint64_t bytes, std::size_t most) const {
  std::set<TxnId> txns;
  for (const auto& disk : disks_) txns.merge(disk->next_evicted(bytes, most));
  return txns;
}

std::optional<format::Reach> DiskSet::reach_of_next(TxnId txn, std::uint64_t pinned_bytes,
                                                    double least) const {
  const auto all = static_cast<double>(room().value_or(Room{}).capacity_bytes + 1);
  format::Reach reach;
  for (const auto& disk : disks_) {
    const double share = static_cast<double>(disk->room().value_or(Room{}).capacity_bytes) / all;
    const auto own = disk->reach_of_next(
        txn, static_cast<std::uint64_t>(share * static_cast<double>(pinned_bytes)), least);
    if (!own) return std::nullopt;
    reach.add(*own);
  }
  return reach;
}

// Each disk gets the share that put_on will give it.
std::set<TxnId> DiskSet::make_room(std::uint64_t free_bytes, const std::set<TxnId>& cleared,
                                   const std::set<TxnId>& spared) {
  const auto all = static_cast<double>(room().value_or(Room{}).free_bytes + 1);
  std::set<TxnId> txns;
  for (const auto& disk : disks_) {
    const double share = std::min(1.0, static_cast<double>(disk->room().value_or(Room{}).free_bytes) / all);
    txns.merge(disk->make_room(static_cast<std::uint64_t>(share * static_cast<double>(free_bytes)), cleared,
                               spared));
  }
  return txns;
}

void DiskSet::drop(TxnId txn) {
  for (const auto& disk : disks_) disk->drop(txn);
}

std::vector<std::string> DiskSet::failures() const {
  std::vector<std::string> causes = unopened_;
  for (const auto& disk : disks_) {
    if (!disk->room()) causes.push_back(disk->usage().disk_failure);
  }
  return causes;
}

void DiskSet::exercise(const Buffer& pages, bool reads, const std::function<bool()>& wanted) {
  const auto write = [&](Handle& file) {
    file.write(std::array{ByteView(pages)}, 0);
    file.sync();
  };
  std::vector<std::unique_ptr<Handle>> files;
  for (ShardStore* disk : working()) {
    if (wanted()) write(*files.emplace_back(disk->open_scratch()));
  }
  const Buffer back = Buffer::allocate(pages.size());
  for (std::size_t turn = 0; !files.empty() && wanted(); ++turn) {
    Handle& file = *files[turn % files.size()];
    reads ? void(file.read(back.span(), 0)) : write(file);
  }
}

std::vector<fs::path> DiskSet::out_of_space() const {
  std::vector<fs::path> folders;
  for (const ShardStore* disk : working()) {
    if (disk->usage().out_of_space) folders.push_back(disk->folder());
  }
  return folders;
}

}  // namespace cairn::store
