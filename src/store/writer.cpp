#include "store/writer.hpp"

namespace cairn::store {
namespace {

/// How far into the queue a batch looks for its transaction's puts.
constexpr std::size_t batch_search = 512;
/// A put that a full file system has refused this often gives up, whatever the free space is said to be.
constexpr unsigned most_refusals = 32;

std::uint64_t slack_of(const File* file) { return file != nullptr ? file->slack : 0; }

bool ends_disk(const DiskError& error) {
  return error.trouble() == Trouble::broken || error.trouble() == Trouble::missing;
}

}  // namespace

void Writer::put(const format::ShardHeader& header, const Buffer& record, Priority priority,
                 Callback<Done> done) {
  if (priority == Priority::checkpoint) state_.checkpoint_seen = Clock::now();
  auto& waiting = unsettled_[header.id];
  if (waiting) {
    waiting->waiters.push_back(std::move(done));
    return;
  }
  const auto put = waiting = std::make_shared<Put>(Put{header, priority, record});
  put->waiters.push_back(std::move(done));
  if (!state_.stopping && state_.disk_failure.empty() && state_.holdings.find(header.id) != nullptr) {
    settle(*put, {});
    return;
  }
  queue_.line(priority).push_back(put);
  pump();
}

void Writer::pump() {
  if (state_.stopping || !state_.disk_failure.empty()) {
    return abandon_all(state_.stopping ? closing()
                                       : failure(Errc::io, "the disk has failed: {}", state_.disk_failure));
  }
  while (!queue_.empty() && writes_ < state_.tuning.lanes && lanes_.size() < state_.tuning.unsynced_files) {
    Line& line = queue_.next();
    if (line.front()->settled()) {
      line.pop_front();
    } else if (!start_write(line)) {
      return;
    }
  }
}

void Writer::abandon(TxnId txn) {
  const Status outcome = failure(Errc::aborted, "the shard's transaction was dropped");
  auto next = unsettled_.lower_bound({{{txn}}});
  while (next != unsettled_.end() && next->second->txn() == txn) settle(*(next++)->second, outcome);
}

void Writer::abandon_all(const Status& outcome) {
  while (!unsettled_.empty()) settle(*unsettled_.begin()->second, outcome);
  queue_ = {};
}

/// Takes one step for the put at the head of the line. False if it must wait for the disk.
bool Writer::start_write(Line& line) {
  const std::shared_ptr<Put> head = line.front();
  Holdings& holdings = state_.holdings;
  if (writes_ > 0 && (head->bytes() > allowed_bytes() || awaits_more(line))) return false;
  File* file = choose_file(*head);

  const std::uint64_t needed = growth(file, head->bytes(), 1);
  if (const std::uint64_t least = holdings.immovable_bytes(head->header.id) + needed;
      least > state_.capacity_bytes()) {
    state_.out_of_space |= !head->staged() && least <= state_.options.capacity_bytes;
    settle(*head, failure(Errc::buffer_full, "no room for {} bytes: {} of the buffer's {} cannot be evicted",
                          needed, holdings.immovable_bytes(head->header.id), state_.capacity_bytes()));
    return true;
  }
  File* victim = file == nullptr ? file_to_recycle(*head) : nullptr;
  if (victim == nullptr && !fits(file, needed))
    return evict_for(*head, needed - std::min(needed, slack_of(file)));

  if (file == nullptr) {
    // A disk may be mounted over the folder at any moment, and its files' serials must not be repeated.
    const std::uint64_t now_us =
        std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
    file = &holdings.add_file(
        {head->txn(), std::max(holdings.next_serial(), now_us), random_u64(), head->staged()});
  }
  if (victim == nullptr) {
    prepare_write(*file, take_batch(line, *file))();
  } else {
    const auto launch = std::make_shared<std::function<void()>>();
    janitor_.recycle(*victim, *file, [launch] { (*launch)(); });
    *launch = prepare_write(*file, take_batch(line, *file));
  }
  queue_.end_turn();
  return true;
}

std::uint64_t Writer::allowed_bytes() const {
  return state_.throttle.bytes() - std::min(state_.throttle.bytes(), writing_bytes_);
}

bool Writer::is_writing(const File& file) const { return file.busy && lanes_.at(&file)->writing; }

/// Each write costs wake-ups and a sync, whatever its length. So beside one that is under way, only a full
/// one starts.
bool Writer::awaits_more(const Line& line) const {
  const Put& head = *line.front();
  std::uint64_t bytes = head.bytes();  // Of one more.
  return std::ranges::any_of(state_.holdings.open_files(head.txn(), head.staged()),
                             [&](const File* file) { return is_writing(*file); }) &&
         std::ranges::all_of(
             line, [&](const auto& put) { return (bytes += put->bytes()) <= state_.throttle.write_bytes(); });
}

/// The file whose blocks a new one should take, if filling it would evict that file anyway. Only a
/// transaction that has already filled a file's worth is expected to fill another.
File* Writer::file_to_recycle(const Put& put) const {
  const Holdings& holdings = state_.holdings;
  const std::uint64_t file_bytes = state_.tuning.file_bytes;
  if (!state_.tuning.recycle || put.staged() || put.refusals > 0 || fits(nullptr, file_bytes) ||
      !fits(nullptr, 0) || holdings.shard_charge(put.txn()) < file_bytes) {
    return nullptr;
  }
  File* victim = holdings.victim(put.header.id);
  const std::uint64_t least = std::max(file_bytes / 2, growth(nullptr, put.bytes(), 1));
  if (victim == nullptr || victim->busy || victim->charge < least) return nullptr;
  return state_.may_evict(*victim) == Eviction::cleared ? victim : nullptr;
}

/// An open file that can take the put now, or null for a new one. Closes those that are too full.
File* Writer::choose_file(const Put& put) {
  for (File* file : state_.holdings.open_files(put.txn(), put.staged())) {
    if (file->end + put.bytes() > state_.tuning.file_bytes) {
      janitor_.close(*file);
    } else if (!is_writing(*file)) {
      return file;
    }
  }
  return nullptr;
}

/// What more records would add to a file's charge. Null stands for a new file.
std::uint64_t Writer::growth(const File* file, std::uint64_t bytes, std::uint64_t records) const {
  if (file == nullptr) return state_.holdings.charge_for(bytes, records);
  return state_.holdings.charge_for(file->end + bytes, file->records + records) - file->charge;
}

bool Writer::fits(const File* file, std::uint64_t bytes) const {
  return state_.holdings.used_bytes() + bytes - std::min(bytes, slack_of(file)) <= state_.capacity_bytes();
}

/// Evicts one file, or fails the put. False if the deletions under way will make the room, or the victim
/// cannot go yet.
bool Writer::evict_for(Put& put, std::uint64_t bytes) {
  const Holdings& holdings = state_.holdings;
  if (holdings.used_bytes() - holdings.leaving_bytes() + bytes <= state_.capacity_bytes()) return false;
  File* victim = holdings.victim(put.header.id);
  if (victim == nullptr) {
    // Only the slack of recycled files is left to give.
    for (File* file : holdings.files_to_close()) {
      if (file->slack > 0) janitor_.close(*file);
    }
    return false;
  }
  const Eviction eviction = state_.may_evict(*victim);
  if (eviction == Eviction::waits) {
    if (holdings.is_last(victim->name.txn)) refuse_staged();
    return put.settled();
  }
  if (eviction == Eviction::unanswered) {
    settle(put, {Errc::unavailable, "it is full, and no coordinator says what it may evict"});
    return true;
  }
  if (victim->busy) {
    janitor_.close(*victim);
    return false;
  }
  janitor_.evict(*victim);
  return true;
}

/// The wait may be endless, and reads from the archive would queue up behind the copies that they leave.
void Writer::refuse_staged() {
  const Status outcome{Errc::buffer_full, "it is full, and the archive does not show what it would evict"};
  for (auto next = unsettled_.begin(); next != unsettled_.end();) {
    if (const std::shared_ptr<Put> put = next++->second; put->staged()) settle(*put, outcome);
  }
}

/// Takes the head of the line, and the puts behind it that can share its write. Gives each its offset.
Writer::Puts Writer::take_batch(Line& line, const File& file) {
  const std::uint64_t start = file.end;
  Puts batch;
  Puts passed;
  std::uint64_t bytes = 0;
  for (; !line.empty() && batch.size() + passed.size() < batch_search; line.pop_front()) {
    const std::shared_ptr<Put>& put = line.front();
    if (put->settled()) continue;
    const std::uint64_t total = bytes + put->bytes();
    if (!batch.empty()) {
      if (put->txn() != batch[0]->txn() || put->staged() != batch[0]->staged()) {
        passed.push_back(put);
        continue;
      }
      if (total > std::min(state_.throttle.write_bytes(), allowed_bytes()) ||
          start + total > state_.tuning.file_bytes || !fits(&file, growth(&file, total, batch.size() + 1))) {
        break;
      }
    }
    put->offset = start + bytes;
    batch.push_back(put);
    bytes = total;
  }
  line.insert(line.begin(), passed.begin(), passed.end());
  return batch;
}

/// Takes a lane and the room for a batch. The result starts the write; call it with the lock.
std::function<void()> Writer::prepare_write(File& file, Puts batch) {
  auto& lane = lanes_[&file];
  if (!lane) lane = std::make_shared<Lane>(Lane{file.shared_from_this()});
  lane->writing = file.busy = true;
  file.used = Clock::now();
  ++writes_;

  const std::uint64_t offset = file.end;
  state_.holdings.resize(file, batch.back()->offset + batch.back()->bytes(), file.records + batch.size());
  lane->writing_bytes = file.end - offset;
  lane->used_bytes = state_.holdings.used_bytes();
  lane->in_flight_bytes = writing_bytes_ += lane->writing_bytes;
  if (file.end >= state_.tuning.file_bytes) state_.holdings.close(file);

  return [this, lane, batch = std::move(batch), offset, create = file.created == Instant::max()] {
    if (state_.stopping) return;
    // The write has its own references, because a put may be settled while the write runs.
    std::vector<Buffer> records;
    records.reserve(batch.size());
    // Puts that have a lane are abandoned all together, and then none of them is written.
    for (const auto& put : batch) {
      if (!put->settled()) records.push_back(put->record);
    }
    state_.post(state_.bulk, batch[0]->priority, [=, this, records = std::move(records)]() mutable {
      write(lane, batch, std::move(records), offset, create);
    });
  };
}

void Writer::write(const std::shared_ptr<Lane>& lane, const Puts& batch, std::vector<Buffer> records,
                   std::uint64_t offset, bool create) {
  File& file = *lane->file;
  const Instant began = Clock::now();
  const bool whole = records.size() == batch.size();
  auto error = error_of([&] {
    const Access access = create ? Access::create : Access::write;
    if (!lane->handle) lane->handle = state_.disk->open(file.name.text(), access);
    lane->handle->write(StoredRecords(std::move(records), file.name, offset).pieces, offset);
  });
  const Instant ended = Clock::now();
  if (error && lane->handle) {
    if (error->trouble() == Trouble::exhausted) error = DiskError(EIO, error->what());
    const auto cut = error_of([&] { lane->handle->truncate(offset); });
    if (cut && error->trouble() == Trouble::full && cut->trouble() != Trouble::full) error = cut;
  }

  const Guard guard(state_);
  lane->writing = false;
  --writes_;
  writing_bytes_ -= lane->writing_bytes;
  if (whole && !error) state_.throttle.note_write(lane->writing_bytes, lane->in_flight_bytes, began, ended);
  if (create && lane->handle) file.created = Clock::now();
  if (error) {
    // A deletion may have ended since the disk said no.
    const std::uint64_t used_bytes = std::max(lane->used_bytes, state_.holdings.used_bytes());
    if (!file.retired) state_.holdings.resize(file, offset, file.records - batch.size());
    if (lane->handle) state_.holdings.release_bytes(state_.holdings.retire_slack(file));
    handle_failure(*error, batch, used_bytes);
  } else if (lane->spoiled) {
    requeue(batch);
  } else if (file.name.staged) {
    acknowledge(file, batch);
  } else {
    lane->written.insert(lane->written.end(), batch.begin(), batch.end());
  }
  advance(lane);
}

/// After a write or a sync: starts the next sync, or lets go of the file.
void Writer::advance(const std::shared_ptr<Lane>& lane) {
  File& file = *lane->file;
  if (file.retired || state_.stopping || !state_.disk_failure.empty()) lane->written.clear();
  if (lane->syncs_left == 0 && !lane->written.empty()) {
    lane->syncing = std::exchange(lane->written, {});
    const auto start = [&](bool folder) {
      ++lane->syncs_left;
      state_.post(syncs_, Priority::checkpoint, [this, lane, folder] { sync(lane, folder); });
    };
    start(false);
    if (file.entries.empty()) start(true);
  }
  if (lane->syncs_left == 0 && !lane->writing) {
    lanes_.erase(&file);
    file.busy = false;
    // An unlinked file frees its blocks only when it is closed, so that comes first.
    lane->handle.reset();
    janitor_.tend(file);
  }
  pump();
}

void Writer::sync(const std::shared_ptr<Lane>& lane, bool folder) {
  auto error = error_of([&] { folder ? state_.disk->sync_folder() : lane->handle->sync(); });
  if (error && !folder && error->trouble() == Trouble::exhausted) error = DiskError(EIO, error->what());

  Puts group;
  const Guard guard(state_);
  if (error && (!lane->sync_error || ends_disk(*error))) lane->sync_error = std::move(error);
  if (--lane->syncs_left > 0) return;
  error = std::exchange(lane->sync_error, {});
  group = std::exchange(lane->syncing, {});
  File& file = *lane->file;
  if (error) {
    // Even on a disk that is merely full, this file's unsynced records are written again elsewhere.
    lane->spoiled = file.suspect = true;
    state_.holdings.close(file);
    requeue(std::exchange(lane->written, {}));
    handle_failure(*error, group, state_.holdings.used_bytes());
  } else {
    acknowledge(file, group);
  }
  advance(lane);
}

void Writer::acknowledge(File& file, const Puts& puts) {
  for (const auto& put : puts) {
    if (put->settled()) continue;
    require(!file.retired, "a busy file is retired only after its puts are settled");
    if (File* earlier = state_.holdings.publish(file, Entry(put->header, put->offset)))
      janitor_.tend(*earlier);
    settle(*put, {});
  }
}

/// `used_bytes` is what was used with these puts counted.
void Writer::handle_failure(const DiskError& error, const Puts& puts, std::uint64_t used_bytes) {
  if (ends_disk(error)) {
    state_.fail_disk(error.what());
    return;
  }
  const bool room_is_coming = state_.holdings.leaving_bytes() > 0;
  std::uint64_t bytes = 0;
  for (const auto& put : puts) {
    bytes += put->bytes();
    if (error.trouble() == Trouble::exhausted) settle(*put, {Errc::unavailable, error.what()});
    if (room_is_coming || ++put->refusals != most_refusals) continue;
    state_.out_of_space |= !put->staged();
    settle(*put, {Errc::buffer_full, error.what()});
  }
  if (error.trouble() != Trouble::full) return;
  // Until the watcher next asks the file system, suppose that half as much would have fitted.
  state_.ceiling_bytes = std::min(state_.ceiling_bytes, used_bytes - std::min(used_bytes, bytes / 2));
  requeue(puts);
}

void Writer::requeue(const Puts& puts) {
  for (auto put = puts.rbegin(); put != puts.rend(); ++put) queue_.line((*put)->priority).push_front(*put);
}

void Writer::settle(Put& put, const Status& outcome) {
  if (put.settled()) return;
  // Freeing the record may call into the store, so that waits for the lock too.
  state_.deferred.emplace_back(
      [record = std::move(put.record), waiters = std::exchange(put.waiters, {}), outcome]() {
        for (const auto& done : waiters) done(outcome.ok() ? Result<Done>(Done{}) : outcome);
      });
  const format::ShardId id = put.header.id;
  unsettled_.erase(id);
}

}  // namespace cairn::store
