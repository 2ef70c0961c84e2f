#include "store/watcher.hpp"

#include <unordered_set>

namespace cairn::store {
namespace {

/// `names` is a listing that began at `listed`.
void forget_missing(State& state, Janitor& janitor, const std::vector<std::string>& names, Instant listed) {
  std::unordered_set<std::uint64_t> salts;
  for (const std::string& name : names) {
    if (const auto file = FileName::parse(name)) salts.insert(file->salt);
  }
  const bool marked = std::ranges::find(names, format_marker()) != names.end();

  const Guard guard(state);
  if (!marked) state.fail_disk(fmt::format("{} has vanished or was emptied", state.options.folder.string()));
  std::vector<File*> missing;
  for (const auto& [serial, file] : state.holdings.files()) {
    if (file->created < listed && !salts.contains(file->name.salt)) missing.push_back(file.get());
  }
  for (File* file : missing) janitor.note_vanished(*file);
}

void measure_room(State& state) {
  const auto used_bytes = [&] {
    const Guard guard(state);
    return state.holdings.used_bytes();
  };
  // Err high: a write that does not fit corrects the guess, but too low a guess would evict or refuse.
  const std::uint64_t used_before = used_bytes();
  const std::uint64_t free_bytes = state.disk->free_bytes();
  const Guard guard(state);
  const std::uint64_t ceiling = std::max(used_before, state.holdings.used_bytes()) + free_bytes;
  // The free space may hide a quota. Each write that then fails leaves a file to delete, and evictions queue
  // behind those.
  state.ceiling_bytes = state.deletions > 0 ? std::min(ceiling, state.ceiling_bytes) : ceiling;
  state.wake_writer();
}

// The catalog may share the file system. If that is full, no version can open, and so no write would come to
// evict anything.
void keep_space_free(State& state, Janitor& janitor) {
  const std::uint64_t free_bytes = state.disk->free_bytes();
  const Guard guard(state);
  while (free_bytes + state.holdings.leaving_bytes() < state.tuning.kept_free_bytes) {
    File* victim = state.holdings.victim({});
    if (victim == nullptr || state.may_evict(*victim) != Eviction::cleared) return;
    if (victim->busy) return janitor.close(*victim);
    janitor.evict(*victim);
  }
}

bool takes_probe(Disk& disk, std::uint64_t bytes) {
  const Buffer zeros = Buffer::allocate(bytes);
  std::ranges::fill(zeros.span(), std::byte{0});
  const ByteView pages = zeros;
  const auto error = error_of([&] {
    const auto handle = disk.open(probe_file, Access::create);
    handle->write({&pages, 1}, 0);
    handle->sync();
  });
  disk.remove(probe_file);
  if (error && error->trouble() != Trouble::full) throw DiskError(*error);
  return !error;
}

// Writers avoid a disk that is out of space, so no put would show that it has room again. Nor does the free
// space, which may hide a quota.
void check_space(State& state) {
  const std::uint64_t free_bytes = state.disk->free_bytes();
  {
    const Guard guard(state);
    const std::uint64_t used = state.holdings.used_bytes();
    const std::uint64_t pinned = state.holdings.pinned_bytes();
    const std::uint64_t wanted = pinned + std::max(state.tuning.probe_bytes, pinned / 24);
    if (wanted <= used || used + state.tuning.probe_bytes > state.options.capacity_bytes) {
      state.out_of_space = false;  // Eviction makes the room, or the configured capacity is what lacks it.
    } else if (used + free_bytes < std::min(wanted, state.options.capacity_bytes)) {
      state.out_of_space = true;
      return;
    }
    if (!state.out_of_space) return;
  }
  const bool taken = takes_probe(*state.disk, state.tuning.probe_bytes);
  const Guard guard(state);
  state.out_of_space = !taken;
}

void close_idle_files(State& state, Janitor& janitor) {
  const Guard guard(state);
  const Instant idle = Clock::now() - state.tuning.seal_after;
  for (File* file : state.holdings.files_to_close()) {
    if (file->used < idle) janitor.close(*file);
  }
}

}  // namespace

void watch(State& state, Janitor& janitor) {
  // A change just after a listing may leave the stamp as it was, so each stamp is listed twice.
  std::uint64_t last_stamp = 0;
  int listings = 0;
  Instant next_check;
  while (state.sleep_until(after(state.tuning.watch_period))) {
    const auto error = error_of([&] {
      const std::uint64_t stamp = state.disk->folder_stamp();
      if (std::exchange(last_stamp, stamp) != stamp) listings = 0;
      if (listings < 2) {
        const Instant listed = Clock::now();
        forget_missing(state, janitor, state.disk->list(), listed);
        ++listings;
      }
      keep_space_free(state, janitor);
      measure_room(state);
      if (Clock::now() < next_check) return;
      next_check = after(state.tuning.probe_period);
      check_space(state);
    });
    if (error && error->trouble() == Trouble::missing) forget_missing(state, janitor, {}, Clock::now());
    if (error && error->trouble() == Trouble::broken) {
      const Guard guard(state);
      state.fail_disk(error->what());
    }
    close_idle_files(state, janitor);
  }
}

}  // namespace cairn::store
