#include "files/save.hpp"

#include <fcntl.h>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "files/range_reader.hpp"

namespace cairn::files {
namespace {

// Files up to this size are read side by side, a batch at a time.
constexpr std::uint64_t small_file_bytes = 1 * MiB;
constexpr std::uint64_t save_batch_bytes = 8 * MiB;
constexpr std::size_t save_batch_tasks = 4096;

struct stat status_of(const Folder& folder, const Descriptor& file, std::string_view path) {
  struct stat about{};
  folder.check(fstat(file.get(), &about), "examine", path);
  return about;
}

Descriptor open_scanned(Folder& folder, std::string_view path) {
  try {
    return folder.open(path, O_RDONLY);
  } catch (const IoError&) {
    if (auto now = attempt([&] { return folder.status(path); }); !now.ok() || !now.value())
      fail_changed(folder, path);
    throw;
  }
}

/// Names the file in the error, if reading it fails.
template <class Read>
auto reading(const Folder& folder, std::string_view path, const Read& read) {
  try {
    return read();
  } catch (const IoError& error) {
    fail(Errc::io, "{}: {}", folder.show(path), error.what());
  }
}

}  // namespace

Save::Save(const std::string& folder, const SaveOptions& options, const Member& me,
           const std::optional<Version>& base)
    : folder_(folder),
      me_(me),
      top_(me.per == Per::job ? "" : folder_of_rank(me.participant.rank)),
      exclude_(options.exclude, folder) {
  if (base) base_ = load_tree(*base);
  if (base && me.participant.rank == 0) {
    base->arrays("", [&](const ArrayInfo& array) { base_arrays_.push_back(array.name); });
    // No written file outlives a save.
    base->stored().list(log_prefix, [&](const BlockInfo& block) { base_.strays.push_back(block.key); });
  }
  if (me.idle()) return;
  std::vector<Found> all = scan(folder_, exclude_, me.threads);
  if (divided()) fingerprint_ = fingerprint(all);
  entries_.reserve(all.size());
  for (Found& found : all) {
    entries_.push_back(std::move(found.entry));
    stamps_.push_back(found.stamp);
    name_counts_.push_back(found.names);
    tick_.add(found.stamp);
  }
  links_ = survey_links(folder_, entries_, Patterns(options.keep_links, folder));
  for (Entry& entry : entries_) {
    if (!top_.empty()) entry.path = join(top_, entry.path);
    if (entry.kind == Kind::hard_link) entry.target = join(top_, entry.target);
  }
  const std::uint32_t ranks = divided() ? me.participant.ranks : 1;
  cut_large_files(entries_, ranks);
  cut_as_in_base();
  tasks_ = std::move(deal(entries_, ranks)[divided() ? me.participant.rank : 0]);
}

void Save::check_request() const {
  if (!me_.idle() && !exclude_.unmatched_names().empty()) {
    fail(Errc::invalid,
         "--exclude {} matches nothing in {}; correct it, or if that name may be absent, write it with a "
         "wildcard, as in 'cor[e]'",
         quote(*exclude_.unmatched_names().begin()), folder_.show(""));
  }
  if (!links_.outside.empty()) {
    fail(Errc::invalid,
         "the version would lack the data that these links lead to outside the folder:{}\nmove that data "
         "into the folder, or give --keep-link PATTERN to save only the link, or --exclude it",
         some_of(links_.outside));
  }
}

// Only a piece that is cut as in the base can stay.
void Save::cut_as_in_base() {
  for (Entry& entry : entries_) {
    const Entry* old = entry.size > small_file_bytes ? find(base_.entries, entry.path) : nullptr;
    if (old == nullptr || old->digests.empty()) continue;
    if (old->size == entry.size || (old->piece_bytes > 0 && entry.size > old->piece_bytes))
      entry.piece_bytes = old->piece_bytes;
  }
}

bool Save::has_data_in(const Version& version) const {
  if (!holds_tree(version)) return version.info().bytes > 0;
  const SavedTree tree = load_tree(version);
  // With other ranks, nothing tells which of its folders was this one.
  const bool had_folder = tree.per_rank && !top_.empty() && tree.ranks == me_.participant.ranks &&
                          find(tree.entries, top_) != nullptr;
  const std::string prefix = had_folder ? top_ + '/' : "";
  return std::ranges::any_of(
      tree.entries, [&](const Entry& entry) { return entry.size > 0 && entry.path.starts_with(prefix); });
}

Attributes Save::agreed() const {
  Attributes agreed{{"--per", std::to_string(static_cast<int>(me_.per))}};
  if (me_.per == Per::job) {
    agreed
        ["the folder's contents; if it is not shared, give --per host or --per rank, and else save it when "
         "nothing writes to it"] = fingerprint_;
  }
  if (me_.per == Per::host) {
    const struct stat top = Folder(folder_).status("").value();
    agreed[fmt::format("which folder is that of host {}; if each rank has its own, give --per rank",
                       me_.host)] = fmt::format("{}:{}", top.st_dev, top.st_ino);
  }
  return agreed;
}

std::string_view Save::path_on_disk(const Entry& entry) const {
  return std::string_view(entry.path).substr(top_.empty() ? 0 : std::min(top_.size() + 1, entry.path.size()));
}

bool Save::is_mine(std::size_t entry) const {
  const auto task = std::ranges::lower_bound(tasks_, entry, {}, &Task::entry);
  return task != tasks_.end() && task->entry == entry && task->piece == 0;
}

// Whether a file has holes decides its key, so this comes after the reading.
void Save::erase_vanished(Transaction& transaction) const {
  const auto& [rank, ranks] = std::tie(me_.participant.rank, me_.participant.ranks);
  // The base's lists go first, so that no erasure hides a link or folder of the new ones.
  if (base_.ranks > 0) transaction.erase(list_key(0));
  for (const Entry& old : base_.entries) {
    // Only a rank itself knows what its own folder still has. The rest falls to rank 0.
    const std::uint32_t knower = me_.per == Per::job ? 0 : rank_of_path(old.path).value_or(0);
    const Entry* now = find(entries_, old.path);
    if (now != nullptr ? !is_mine(now - entries_.data()) : (knower < ranks ? knower : 0) != rank) continue;
    for (std::uint64_t piece = 0; piece < old.pieces(); ++piece) {
      const std::string key = old.key_of(piece);
      if (now == nullptr || piece >= now->pieces() || now->key_of(piece) != key) transaction.erase(key);
    }
  }
  if (rank != 0) return;
  for (const std::string& array : base_arrays_) transaction.erase_array(array);
  for (const std::string& key : base_.strays) transaction.erase(key);
  for (std::uint32_t gone = ranks; gone < base_.ranks; ++gone) transaction.erase(list_key(gone));
}

std::string_view Save::digest_in_base(const Task& task) const {
  const Entry& entry = entries_[task.entry];
  const Entry* old = find(base_.entries, entry.path);
  if (!borrows_ || old == nullptr || old->piece_bytes != entry.piece_bytes) return {};
  const auto digest = old->digests.find(task.piece);
  const bool alike = digest != old->digests.end() && old->stored_under_path() == entry.stored_under_path() &&
                     old->data_of(task.piece) == entry.data_of(task.piece);
  return alike ? digest->second : std::string_view();
}

void Save::check_unchanged(const Folder& folder, const Task& task, const struct stat& now) const {
  if (without_folder_times(stamp_of(now)) != without_folder_times(stamps_[task.entry]))
    fail_changed(folder, path_on_disk(entries_[task.entry]));
}

struct stat Save::check_stamp(Folder& folder, std::size_t entry) const {
  const std::string_view path = path_on_disk(entries_[entry]);
  const auto now = folder.status(path);
  if (!now) fail_changed(folder, path);
  check_unchanged(folder, {entry}, *now);
  return *now;
}

// These were read in the scan, perhaps in the tick of their stamps, so they are read again.
void Save::check_folder_or_link(Folder& folder, std::size_t entry, const Pulse& pulse) const {
  pulse();
  const std::string_view path = path_on_disk(entries_[entry]);
  const bool same_times = stamp_of(check_stamp(folder, entry)) == stamps_[entry];
  if (entries_[entry].kind == Kind::symbolic_link && folder.read_link(path) != entries_[entry].target)
    fail_changed(folder, path);
  if (entries_[entry].kind != Kind::folder) return;
  const std::vector<std::string> paths = paths_in(folder, path, exclude_);
  for (const std::string& child : paths) {
    const Entry* known = find(entries_, join(top_, child));
    if (known == nullptr) fail_changed(folder, child);
    // It may have been replaced since it was read.
    if (!same_times) check_stamp(folder, known - entries_.data());
    pulse();
  }
  if (paths.size() != name_counts_[entry]) fail_changed(folder, path);
}

bool Save::read(Folder& folder, const Task& task, ByteSpan into) const {
  const Entry& entry = entries_[task.entry];
  const std::string_view path = path_on_disk(entry);
  const Descriptor file = open_scanned(folder, path);
  const bool stamp_suffices = into.empty() || stamp_shows_changes(file);
  if (reading(folder, path, [&] { return read_at(file, into, entry.offset_of(task.piece)); }) != into.size())
    fail_changed(folder, path);
  check_unchanged(folder, task, status_of(folder, file, path));
  return stamp_suffices;
}

void Save::read_again(Folder& folder, const Recheck& recheck, const Pulse& pulse) const {
  const std::size_t entry = recheck.entry;
  const std::string_view path = path_on_disk(entries_[entry]);
  const Descriptor file = open_scanned(folder, path);
  RangeReader reader(file, recheck.data, recheck.digest);
  reading(folder, path, [&] { reader.skim(pulse); });
  const struct stat about = status_of(folder, file, path);
  check_unchanged(folder, {entry}, about);
  if (!reading(folder, path, [&] { return holes_are_empty(file, about, recheck.range, recheck.data); }) ||
      reader.digest() != recheck.digest)
    fail_changed(folder, path);
  pulse();
}

// A file may have changed unseen before it was read, and after another was: a lease vouches only for the time
// after it. So the rank that reads last must find all files as they were.
void Save::check_all_stamps(Workers& workers, const Pulse& pulse) {
  const bool all_are_read_twice = !may_vouch(folder_.open("", O_PATH));
  const bool may_be_last = !all_are_read_twice || !rechecks_.empty();
  workers.for_each(entries_.size(), 64, [&](std::size_t i, Folder& folder) {
    if (entries_[i].kind != Kind::file) {
      if (may_be_last || is_mine(i)) check_folder_or_link(folder, i, pulse);
    } else if (may_be_last && (!all_are_read_twice || entries_[i].size == 0)) {
      check_stamp(folder, i);
    }
    pulse();
  });
}

// Bytes that are the same at both readings were all there together, at the moment between the two.
void Save::check_contents(Workers& workers, const Pulse& pulse) {
  workers.for_each(rechecks_.size(), divide_up(rechecks_.size() + 1, 4 * me_.threads),
                   [&](std::size_t i, Folder& folder) { read_again(folder, rechecks_[i], pulse); });
}

void Save::put_small(Transaction& transaction, std::span<const Task> tasks, Workers& workers,
                     const Pulse& pulse) {
  struct Loaded {
    ByteSpan bytes;
    std::string digest;
    bool in_base = false;
    bool stamp_suffices = false;
  };
  std::vector<Loaded> loaded;
  const Buffer memory = Buffer::allocate(save_batch_bytes);
  ByteSpan free = memory.span();
  for (const Task& task : tasks) {
    const std::uint64_t size = entries_[task.entry].size_of(task.piece);
    loaded.push_back({free.first(size)});
    free = free.subspan(size);
  }
  workers.for_each(tasks.size(), divide_up(tasks.size(), 4 * me_.threads),
                   [&](std::size_t i, Folder& folder) {
                     loaded[i].stamp_suffices = read(folder, tasks[i], loaded[i].bytes);
                     const std::string_view old = digest_in_base(tasks[i]);
                     loaded[i].digest = ContentDigest(old).add(loaded[i].bytes).value();
                     loaded[i].in_base = old == loaded[i].digest;
                     pulse();
                   });
  for (std::size_t i = 0; i < tasks.size(); ++i) {
    Entry& entry = entries_[tasks[i].entry];
    auto& [bytes, digest, in_base, stamp_suffices] = loaded[i];
    if (!in_base) transaction.put(entry.key_of(tasks[i].piece), bytes.data(), bytes.size());
    const Range range{entry.offset_of(tasks[i].piece), bytes.size()};
    if (!stamp_suffices) rechecks_.push_back({tasks[i].entry, range, entry.data_of(tasks[i].piece), digest});
    entry.digests[tasks[i].piece] = std::move(digest);
  }
}

void Save::put_large(Transaction& transaction, const Task& task, const OnBytes& on_bytes) {
  Entry& entry = entries_[task.entry];
  const std::string_view path = path_on_disk(entry);
  const Descriptor file = open_scanned(folder_, path);
  const bool stamp_suffices = stamp_shows_changes(file);
  const Range range{entry.offset_of(task.piece), entry.size_of(task.piece)};
  entry.holes.merge(find_holes(file, status_of(folder_, file, path), range));
  const std::vector<Range> data = entry.data_of(task.piece);
  const std::string_view old = digest_in_base(task);
  std::optional<RangeReader> reader(std::in_place, file, data, old);

  if (!old.empty()) reading(folder_, path, [&] { reader->skim([&] { transaction.advance(); }); });
  if (!old.empty() && old == reader->digest()) {
    on_bytes(range.size);
  } else {
    reader.emplace(file, data);
    transaction.put_stream(entry.key_of(task.piece), [&](void* into, std::size_t capacity) {
      const std::size_t count =
          reading(folder_, path, [&] { return reader->read({static_cast<std::byte*>(into), capacity}); });
      on_bytes(count);
      return count;
    });
    on_bytes(range.size - entry.stored_size_of(task.piece));
  }
  if (!reader->complete()) fail_changed(folder_, path);
  check_unchanged(folder_, task, status_of(folder_, file, path));
  entry.digests[task.piece] = reader->digest();
  if (!stamp_suffices) rechecks_.push_back({task.entry, range, data, reader->digest()});
}

List Save::take_list(VersionId version) {
  List list{
      .version = version, .per_rank = me_.per != Per::job, .ranks_on_host = me_.ranks_on_host.value_or(0)};
  if (me_.participant.rank == 0 || (list.per_rank && !me_.idle())) list.excluded = exclude_.all();
  for (const auto& [entry, text] : links_.relative) entries_[entry].target = text;
  for (std::size_t i = 0; i < tasks_.size(); ++i) {
    if (i == 0 || tasks_[i - 1].entry != tasks_[i].entry)
      list.entries.push_back(std::move(entries_[tasks_[i].entry]));
  }
  return list;
}

void Save::write(Transaction& transaction, VersionId version, const OnBytes& on_bytes,
                 const std::function<void()>& await_ranks) {
  Workers workers(folder_, me_.threads);
  std::mutex turn;
  const Pulse pulse = [&] {
    if (const std::unique_lock lock(turn, std::try_to_lock); lock) transaction.advance();
  };
  tick_.wait_out(pulse);
  std::vector<Task> batch;
  std::uint64_t batched = 0;
  const auto flush = [&] {
    if (batch.empty()) return;
    put_small(transaction, std::exchange(batch, {}), workers, pulse);
    transaction.advance();
    on_bytes(std::exchange(batched, 0));
  };
  for (const Task& task : tasks_) {
    if (entries_[task.entry].kind != Kind::file) continue;
    const std::uint64_t size = entries_[task.entry].size_of(task.piece);
    if (size > small_file_bytes) {
      put_large(transaction, task, on_bytes);
    } else {
      if (batched + size > save_batch_bytes || batch.size() == save_batch_tasks) flush();
      batch.push_back(task);
      batched += size;
    }
  }
  flush();
  erase_vanished(transaction);
  // One moment must lie between the first and second readings of all ranks.
  if (divided() && !rechecks_.empty()) await_ranks();
  check_contents(workers, pulse);
  check_all_stamps(workers, pulse);
  transaction.put(list_key(me_.participant.rank), encode_list(take_list(version)));
}

}  // namespace cairn::files
