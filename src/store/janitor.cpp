#include "store/janitor.hpp"

#include <spdlog/spdlog.h>

#include <future>

namespace cairn::store {

void Janitor::tend(File& file) {
  if (file.busy) return;
  const std::shared_ptr<File> kept = file.shared_from_this();
  if (file.retired) {
    ++state_.deletions;
    post([this, kept] { remove(*kept); });
  } else if (file.held == 0 && file.unreadable == 0 && !file.partly_read) {
    discard(file);
  } else if (file.closed) {
    if (file.slack > 0) {
      post([this, kept, bytes = state_.holdings.retire_slack(file)] { cut_slack(*kept, bytes); });
    }
    if (file.sealed || file.suspect || !state_.holdings.deserves_table(file.end)) return;
    file.sealed = true;
    file.entries.shrink_to_fit();
    post([this, kept] { seal(*kept); });
  }
}

void Janitor::close(File& file) {
  state_.holdings.close(file);
  tend(file);
}

void Janitor::evict(File& file, std::function<void()> disposal) {
  const TxnId txn = file.name.txn;
  const bool last = state_.holdings.file_count(txn) == 1;
  if (last && !file.name.staged && state_.wholly_evicted)
    state_.deferred.emplace_back([tell = state_.wholly_evicted, txn] { tell(txn); });
  if (file.name.staged || state_.holdings.trimmed(txn) || last) {
    discard(file, std::move(disposal));
    return;
  }
  // The marker goes first, unless the file system has no room for it until the file is gone.
  const auto mark_again = mark_trimmed(txn);
  discard(file, std::move(disposal));
  post(mark_again);
}

std::function<void()> Janitor::mark_trimmed(TxnId txn) {
  state_.holdings.mark_trimmed(txn);
  auto mark = [this, txn, written = std::make_shared<bool>(false)] {
    if (*written) return;
    const auto error = write_marker(trimmed_marker(txn));
    *written = !error;
    judge(error);
  };
  post(mark);
  return mark;
}

void Janitor::keep(std::set<TxnId> txns) {
  for (const TxnId txn : state_.holdings.kept()) {
    if (!txns.contains(txn))
      post([this, txn] { judge(error_of([&] { state_.disk->remove(kept_marker(txn)); })); });
  }
  for (const TxnId txn : txns) {
    if (!state_.holdings.kept().contains(txn)) post([this, txn] { judge(write_marker(kept_marker(txn))); });
  }
  state_.holdings.keep(std::move(txns));
}

void Janitor::recycle(File& victim, File& heir, std::function<void()> ready) {
  const std::shared_ptr<File> kept = victim.shared_from_this();
  evict(victim, [this, kept, target = heir.shared_from_this(), ready = std::move(ready)] {
    rename(*kept, *target);
    const Guard guard(state_);
    ready();
  });
  state_.holdings.bequeath(victim, heir);
}

void Janitor::note_damage(File& file, std::uint32_t slot) {
  if (!state_.holdings.forget(file, slot)) return;
  state_.deferred.emplace_back([name = file.name, offset = file.entries[slot].offset()] {
    spdlog::warn("the shard at byte {} of {} is damaged, and is forgotten", offset, name.text());
  });
  file.suspect = true;
  if (std::exchange(file.sealed, false)) post([this, kept = file.shared_from_this()] { unseal(*kept); });
  count_missing(file);
}

void Janitor::note_unreadable(File& file, std::uint32_t slot) {
  if (file.name.staged && !state_.holdings.kept().contains(file.name.txn))
    return note_damage(file, slot);  // The archive has it.
  if (!state_.holdings.set_aside(file, slot)) return;
  state_.deferred.emplace_back([name = file.name, offset = file.entries[slot].offset()] {
    spdlog::warn("the shard at byte {} of {} cannot be read, and counts as missing", offset, name.text());
  });
  count_missing(file);
}

void Janitor::count_missing(File& file) {
  ++state_.damage;
  ++state_.damage_by_txn[file.name.txn];
  // A good copy must go to a newer file, so that it wins at a restart that still finds this one.
  const FileName name = file.name;
  close(file);
  for (File* open : state_.holdings.open_files(name.txn, name.staged)) close(*open);
  state_.wake_writer();
}

void Janitor::erase_shard(File& file, std::uint32_t slot) {
  const auto clear = [this, name = file.name, offset = file.entries[slot].offset()] {
    clear_page(name, offset);
  };
  note_damage(file, slot);
  post(clear);
}

void Janitor::note_vanished(File& file) {
  if (file.retired) return;
  state_.damage += file.held;
  for (std::uint32_t slot = 0; file.held > 0; ++slot) state_.holdings.set_aside(file, slot);
  state_.fail_disk(fmt::format("{} has vanished", (state_.options.folder / file.name.text()).string()));
}

std::vector<std::shared_ptr<File>> Janitor::discard_all(TxnId txn) {
  std::vector<std::shared_ptr<File>> files;
  for (File* file : state_.holdings.files_of(txn)) files.push_back(discard(*file));
  return files;
}

void Janitor::await_deletion(const std::vector<std::shared_ptr<File>>& files) {
  if (files.empty()) return;
  const auto synced = std::make_shared<std::promise<void>>();
  {
    std::unique_lock lock(state_.mutex);
    for (const auto& file : files) deleted_.wait(lock, [&] { return file->deleted || state_.stopping; });
    if (state_.stopping) return;
    post([this, synced] {
      judge(error_of([&] { state_.disk->sync_folder(); }));
      synced->set_value();
    });
  }
  synced->get_future().wait();
}

void Janitor::finish() {
  deleted_.notify_all();
  chores_.finish();
}

std::shared_ptr<File> Janitor::discard(File& file, std::function<void()> disposal) {
  const TxnId txn = file.name.txn;
  const bool was_trimmed = state_.holdings.trimmed(txn);
  std::shared_ptr<File> kept = state_.holdings.retire(file);
  disposal ? post(std::move(disposal)) : tend(file);
  if (was_trimmed && !state_.holdings.trimmed(txn)) {
    post([this, txn] { judge(error_of([&] { state_.disk->remove(trimmed_marker(txn)); })); });
  }
  return kept;
}

void Janitor::post(std::function<void()> chore) {
  if (!state_.stopping) chores_.post(Priority::background, std::move(chore));
}

void Janitor::judge(const std::optional<DiskError>& error) {
  // The watcher reports what is missing.
  if (!error || error->trouble() != Trouble::broken) return;
  const Guard guard(state_);
  state_.fail_disk(error->what());
}

void Janitor::cut_slack(File& file, std::uint64_t bytes) {
  judge(error_of([&] { state_.disk->open(file.name.text(), Access::write)->truncate(file.end); }));
  const Guard guard(state_);
  state_.holdings.release_bytes(bytes);
  state_.wake_writer();
}

// Under the new name's salt, nothing old reads as a header or a table. That name must be durable before
// the first write, or a power cut could leave the old table listing shards that were overwritten.
void Janitor::rename(const File& victim, const File& heir) {
  const auto error = error_of([&] {
    state_.disk->rename(victim.name.text(), heir.name.text());
    state_.disk->sync_folder();
  });
  if (!error) return;
  judge(error);
  // The heir starts afresh instead.
  for (const File* file : {&victim, &heir}) {
    const auto stuck = error_of([&] { state_.disk->remove(file->name.text()); });
    const Guard guard(state_);
    if (stuck) state_.fail_disk(stuck->what());
  }
}

// The table lists only records that are durable, so it needs no sync: without it, a restart scans.
void Janitor::seal(File& file) {
  {
    const Guard guard(state_);
    if (file.retired || !state_.disk_failure.empty()) return;
  }
  // A closed file that is not busy changes neither its entries nor its end.
  const Buffer table = encode_table(file.entries, file.name, file.end);
  const ByteView pages = table;
  judge(error_of([&] {
    const auto handle = state_.disk->open(file.name.text(), Access::write);
    if (file.name.staged) handle->sync();  // Their puts did not.
    handle->write({&pages, 1}, file.end);
  }));
}

void Janitor::unseal(File& file) {
  judge(error_of([&] {
    const auto handle = state_.disk->open(file.name.text(), Access::write);
    handle->truncate(file.end);
    handle->sync();
  }));
}

void Janitor::clear_page(const FileName& name, std::uint64_t offset) {
  const Buffer zeros = Buffer::allocate(page_bytes);
  std::ranges::fill(zeros.span(), std::byte{0});
  const ByteView page = zeros;
  judge(error_of([&] {
    const auto handle = state_.disk->open(name.text(), Access::write);
    handle->write({&page, 1}, offset);
    handle->sync();
  }));
}

void Janitor::remove(File& file) {
  const auto error = error_of([&] { state_.disk->remove(file.name.text()); });
  const Guard guard(state_);
  if (error) state_.fail_disk(error->what());
  state_.holdings.release(file);
  --state_.deletions;
  deleted_.notify_all();
  state_.wake_writer();
}

std::optional<DiskError> Janitor::write_marker(const std::string& name) {
  return error_of([&] {
    state_.disk->open(name, Access::create);
    state_.disk->sync_folder();
  });
}

}  // namespace cairn::store
