#include "store/shard_store.hpp"

#include "store/recovery.hpp"
#include "store/scrubber.hpp"
#include "store/watcher.hpp"
#include "store/writer.hpp"

namespace cairn::store {

struct ShardStore::Impl {
  Impl(StoreOptions options, std::shared_ptr<Disk> disk, const Tuning& tuning)
      : state(std::move(options), std::move(disk), tuning) {}

  void stop() {
    {
      const Guard guard(state);
      state.stopping = true;
      writer.pump();
    }
    state.stopped.notify_all();
    for (std::thread& duty : duties) duty.join();
    reader.finish();
    state.bulk.finish();
    writer.finish();
    janitor.finish();
  }

  State state;
  Janitor janitor{state};
  Writer writer{state, janitor};
  Reader reader{state, janitor};
  std::vector<std::thread> duties;
};

ShardStore::ShardStore(const StoreOptions& options)
    : ShardStore(options, open_disk(options.folder), Tuning::for_capacity(options.capacity_bytes)) {}

ShardStore::ShardStore(StoreOptions options, std::shared_ptr<Disk> disk, const Tuning& tuning)
    : impl_(std::make_unique<Impl>(std::move(options), std::move(disk), tuning)) {
  Impl& self = *impl_;
  self.state.wake_writer = [&self] { self.writer.pump(); };
  recover(self.state);
  {
    const Guard guard(self.state);
    const auto files = self.state.holdings.files();
    for (const auto& [serial, file] : files) self.janitor.tend(*file);
  }
  try {
    self.duties.emplace_back([&self] { watch(self.state, self.janitor); });
    self.duties.emplace_back([&self] { rescan(self.state); });
    if (self.state.options.scrub_bytes_per_s > 0) {
      self.duties.emplace_back([&self] { scrub(self.state, self.reader); });
    }
  } catch (...) {
    self.stop();
    throw;
  }
}

ShardStore::~ShardStore() { impl_->stop(); }

void ShardStore::put(Buffer record, Priority priority, Callback<Done> done) {
  auto header = attempt([&] { return format::check_shard(record); });
  if (!header.ok()) {
    done(header.failure());
    return;
  }
  const Buffer kept = std::move(record);  // It outlives the lock: freeing it may call into the store.
  const Guard guard(impl_->state);
  impl_->writer.put(header.value(), kept, priority, std::move(done));
}

void ShardStore::abandon_puts(const Status& why) {
  const Guard guard(impl_->state);
  impl_->writer.abandon_all(why);
}

void ShardStore::read(const format::ShardId& id, std::uint32_t offset, std::uint32_t length, bool verify,
                      Priority priority, Callback<Buffer> done) {
  impl_->reader.read(id, offset, length, verify, priority, std::move(done));
}

std::optional<std::uint32_t> ShardStore::length_of(const format::ShardId& id) const {
  const Guard guard(impl_->state);
  const Place* place = impl_->state.holdings.find(id);
  return place != nullptr ? std::optional(place->entry().length()) : std::nullopt;
}

bool ShardStore::may_have(const format::ShardId& id) const {
  const Guard guard(impl_->state);
  return impl_->state.holdings.may_have(id);
}

std::optional<format::ShardHeader> ShardStore::header_of(const format::ShardId& id) const {
  return impl_->reader.read_header(id);
}

void ShardStore::forget(const format::ShardId& id) {
  const Guard guard(impl_->state);
  if (const Place* place = impl_->state.holdings.locate(id))
    impl_->janitor.erase_shard(*place->file, place->slot);
}

std::vector<format::ShardId> ShardStore::inventory(TxnId txn) const {
  const Guard guard(impl_->state);
  return impl_->state.holdings.inventory(txn);
}

Usage ShardStore::usage() const {
  State& state = impl_->state;
  const Guard guard(state);
  return {state.capacity_bytes(),
          state.holdings.used_bytes() - state.holdings.slack_bytes(),
          state.holdings.pinned_bytes(),
          state.damage,
          state.disk_failure,
          state.holdings.txn_usage(),
          state.out_of_space,
          state.damage_by_txn};
}

std::optional<Room> ShardStore::room() const {
  const State& state = impl_->state;
  return state.working ? std::optional(Room{state.room_free_bytes, state.room_capacity_bytes}) : std::nullopt;
}

const std::filesystem::path& ShardStore::folder() const { return impl_->state.options.folder; }

std::unique_ptr<Handle> ShardStore::open_scratch() {
  auto file = impl_->state.disk->open(probe_file, Access::create);
  impl_->state.disk->remove(probe_file);
  return file;
}

void ShardStore::allow_eviction(TxnId txn, std::uint64_t age) {
  const Guard guard(impl_->state);
  impl_->state.holdings.allow_eviction(txn, age);
  impl_->writer.pump();
}

void ShardStore::keep(std::set<TxnId> txns) {
  const Guard guard(impl_->state);
  impl_->janitor.keep(std::move(txns));
  impl_->writer.pump();
}

void ShardStore::spare_from_readers(std::set<TxnId> txns) {
  const Guard guard(impl_->state);
  impl_->state.holdings.spare_from_readers(std::move(txns));
}

std::uint64_t ShardStore::room_for_readers(TxnId txn) const {
  State& state = impl_->state;
  const Guard guard(state);
  const std::uint64_t claimed = state.holdings.claimed_against(txn, state.room_ahead_bytes);
  return state.capacity_bytes() - std::min(state.capacity_bytes(), claimed);
}

void ShardStore::evict_last(const std::map<TxnId, bool>& txns) {
  const Guard guard(impl_->state);
  for (const auto& [txn, last] : txns) impl_->state.holdings.set_last(txn, last);
}

void ShardStore::guard_evictions(EvictionCheck may_evict) {
  const Guard guard(impl_->state);
  impl_->state.eviction_check = std::move(may_evict);
}

void ShardStore::resume_puts() {
  const Guard guard(impl_->state);
  impl_->writer.pump();
}

std::set<TxnId> ShardStore::next_evicted(std::uint64_t bytes, std::size_t most) const {
  const Guard guard(impl_->state);
  const Holdings& holdings = impl_->state.holdings;
  const Holdings::Line line = holdings.line_for(impl_->state.capacity_bytes() / 16 + bytes, most);
  // Those behind may be passed over as well, and a put should wait for all their looks at once.
  return line.passes ? holdings.line_for(UINT64_MAX, most).txns : line.txns;
}

std::optional<format::Reach> ShardStore::reach_of_next(TxnId txn, std::uint64_t pinned_bytes,
                                                       double least) const {
  const Guard guard(impl_->state);
  const Holdings& holdings = impl_->state.holdings;
  const auto capacity = static_cast<double>(impl_->state.capacity_bytes());
  const std::uint64_t evictable = holdings.used_bytes() - holdings.leaving_bytes() - holdings.pinned_bytes();
  double left = std::max(static_cast<double>(evictable + pinned_bytes) - capacity, least * capacity);
  // Finished runs may hold the room by the thousand, and their parts would fill every question.
  const std::uint64_t charge = holdings.shard_charge(txn);
  if (charge > 0 && static_cast<double>(charge) < least * capacity) return std::nullopt;
  format::Reach reach;
  // Its shards come first, and its staged copies may go at any turn.
  for (const File* file : holdings.files_of(txn)) {
    if (left <= 0 && !file->name.staged) continue;
    const std::optional<format::Reach> own = file->reach();
    if (!own) return std::nullopt;
    reach.add(*own);
    left -= static_cast<double>(file->charge);
  }
  return reach;
}

std::set<TxnId> ShardStore::make_room(std::uint64_t free_bytes, const std::set<TxnId>& cleared,
                                      const std::set<TxnId>& spared) {
  constexpr std::size_t most_asked = 32;
  State& state = impl_->state;
  const Guard guard(state);
  const Holdings& holdings = state.holdings;
  const auto line = [&] {
    const std::uint64_t wanted =
        holdings.used_bytes() - holdings.leaving_bytes() - holdings.slack_bytes() + free_bytes;
    return holdings.line_for(wanted - std::min(wanted, state.capacity_bytes()), most_asked, spared);
  };
  state.room_ahead_bytes = free_bytes;
  if (free_bytes == 0 || !state.disk_failure.empty()) return {};
  for (File* file : line().files) {
    if (cleared.contains(file->name.txn) && !file->busy) impl_->janitor.evict(*file);
  }
  return line().txns;
}

void ShardStore::on_wholly_evicted(std::function<void(TxnId)> tell) {
  const Guard guard(impl_->state);
  impl_->state.wholly_evicted = std::move(tell);
}

void ShardStore::mark_trimmed(TxnId txn) {
  const Guard guard(impl_->state);
  const Holdings& holdings = impl_->state.holdings;
  if (!holdings.trimmed(txn) && holdings.file_count(txn) > 0) impl_->janitor.mark_trimmed(txn);
}

void ShardStore::drop(TxnId txn) {
  std::vector<std::shared_ptr<File>> files;
  {
    const Guard guard(impl_->state);
    impl_->writer.abandon(txn);
    files = impl_->janitor.discard_all(txn);
    impl_->writer.pump();
  }
  impl_->janitor.await_deletion(files);
}

}  // namespace cairn::store
