#include "files/save.hpp"

#include <fcntl.h>

#include "base/limits.hpp"
#include "base/serial.hpp"
#include "base/text.hpp"
#include "files/digest.hpp"

namespace cairn::files {
namespace {

// Files up to this size are read side by side, a batch at a time.
constexpr std::uint64_t small_bytes = 1 * MiB;
constexpr std::uint64_t batch_bytes = 8 * MiB;
constexpr std::size_t batch_tasks = 4096;
// A step of this size is still in the CPU's cache when it is digested.
constexpr std::size_t step_bytes = 256 * KiB;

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

void read_exactly(const Folder& folder, const Descriptor& file, std::string_view path, ByteSpan into,
                  std::uint64_t offset) {
  auto count = attempt([&] { return read_at(file, into, offset); });
  if (!count.ok()) fail(Errc::io, "{}: {}", folder.show(path), count.failure().message);
  if (count.value() != into.size()) fail_changed(folder, path);
}

}  // namespace

Save::Save(const std::string& folder, const std::vector<std::string>& exclude, const Member& me,
           const std::optional<Version>& base)
    : folder_(folder), me_(me), top_(me.per == Per::job ? "" : folder_of_rank(me.participant.rank)) {
  if (base) base_ = load_tree(*base);
  if (me.idle()) return;
  std::vector<Found> all = scan(folder_, exclude, me.threads);
  const bool divided = me.per == Per::job && me.participant.ranks > 1;
  if (divided) fingerprint_ = fingerprint(all);
  entries_.reserve(all.size());
  for (Found& found : all) {
    Entry& entry = entries_.emplace_back(std::move(found.entry));
    if (!top_.empty()) entry.path = join(top_, entry.path);
    if (entry.kind == Kind::hard_link) entry.target = join(top_, entry.target);
    stamps_.push_back(found.stamp);
  }
  const std::uint32_t ranks = divided ? me.participant.ranks : 1;
  cut_large_files(entries_, ranks);
  cut_as_in_base();
  tasks_ = std::move(deal(entries_, ranks)[divided ? me.participant.rank : 0]);
}

// Only a piece that is cut as in the base can stay.
void Save::cut_as_in_base() {
  for (Entry& entry : entries_) {
    const Entry* old = entry.size > small_bytes ? find(base_.entries, entry.path) : nullptr;
    if (old == nullptr || old->digests.empty()) continue;
    if (old->size == entry.size || (old->piece_bytes > 0 && entry.size > old->piece_bytes))
      entry.piece_bytes = old->piece_bytes;
  }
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

void Save::erase_vanished(Transaction& transaction) const {
  const auto& [rank, ranks] = std::tie(me_.participant.rank, me_.participant.ranks);
  for (const Entry& old : base_.entries) {
    // Only a rank itself knows what its own folder still has. The rest falls to rank 0.
    const std::uint32_t knower = me_.per == Per::job ? 0 : rank_of_path(old.path).value_or(0);
    if ((knower < ranks ? knower : 0) != rank) continue;
    const Entry* now = find(entries_, old.path);
    for (std::uint64_t piece = 0; piece < old.pieces(); ++piece) {
      const std::string key = old.key_of(piece);
      if (now == nullptr || piece >= now->pieces() || now->key_of(piece) != key) transaction.erase(key);
    }
  }
  if (rank != 0) return;
  for (const std::string& key : base_.strays) transaction.erase(key);
  for (std::uint32_t gone = ranks; gone < base_.ranks; ++gone) transaction.erase(list_key(gone));
}

const std::string* Save::digest_in_base(const Task& task) const {
  const Entry& entry = entries_[task.entry];
  const Entry* old = find(base_.entries, entry.path);
  if (old == nullptr || old->piece_bytes != entry.piece_bytes) return nullptr;
  const auto digest = old->digests.find(task.piece);
  const bool alike = digest != old->digests.end() && old->size_of(task.piece) == entry.size_of(task.piece);
  return alike ? &digest->second : nullptr;
}

void Save::check_unchanged(const Folder& folder, const Task& task, const struct stat& now) const {
  if (stamp_of(now) != stamps_[task.entry]) fail_changed(folder, path_on_disk(entries_[task.entry]));
}

void Save::read(Folder& folder, const Task& task, ByteSpan into) const {
  const Entry& entry = entries_[task.entry];
  const std::string_view path = path_on_disk(entry);
  const Descriptor file = open_scanned(folder, path);
  read_exactly(folder, file, path, into, entry.offset_of(task.piece));
  check_unchanged(folder, task, status_of(folder, file, path));
}

void Save::put_small(Transaction& transaction, std::span<const Task> tasks, Workers& workers) {
  struct Loaded {
    ByteSpan bytes;
    std::string digest;
    bool in_base = false;
  };
  std::vector<Loaded> loaded;
  const Buffer memory = Buffer::allocate(batch_bytes);
  ByteSpan free = memory.span();
  for (const Task& task : tasks) {
    const std::uint64_t size = entries_[task.entry].size_of(task.piece);
    loaded.push_back({free.first(size)});
    free = free.subspan(size);
  }
  workers.for_each(tasks.size(), divide_up(tasks.size(), 4 * me_.threads),
                   [&](std::size_t i, Folder& folder) {
                     read(folder, tasks[i], loaded[i].bytes);
                     loaded[i].digest = digest_of(loaded[i].bytes);
                     const std::string* old = digest_in_base(tasks[i]);
                     loaded[i].in_base = old != nullptr && *old == loaded[i].digest;
                   });
  for (std::size_t i = 0; i < tasks.size(); ++i) {
    Entry& entry = entries_[tasks[i].entry];
    auto& [bytes, digest, in_base] = loaded[i];
    if (!in_base) transaction.put(entry.key_of(tasks[i].piece), bytes.data(), bytes.size());
    entry.digests[tasks[i].piece] = std::move(digest);
  }
}

void Save::put_large(Transaction& transaction, const Task& task, const OnBytes& on_bytes) {
  Entry& entry = entries_[task.entry];
  const std::string_view path = path_on_disk(entry);
  const Descriptor file = open_scanned(folder_, path);
  const std::uint64_t size = entry.size_of(task.piece);
  std::optional<Digest> digest(std::in_place);
  std::uint64_t done = 0;
  const auto next = [&](void* into, std::size_t capacity) {
    const ByteSpan step(static_cast<std::byte*>(into), std::min({capacity, step_bytes, size - done}));
    read_exactly(folder_, file, path, step, entry.offset_of(task.piece) + done);
    digest->add(step);
    done += step.size();
    return step.size();
  };

  const std::string* old = digest_in_base(task);
  if (old != nullptr) {
    const Buffer scratch = Buffer::allocate(step_bytes);
    while (next(scratch.data(), scratch.size()) > 0) transaction.advance();
  }
  if (old != nullptr && *old == digest->value()) {
    on_bytes(size);
  } else {
    digest.emplace();
    done = 0;
    transaction.put_stream(entry.key_of(task.piece), [&](void* into, std::size_t capacity) {
      const std::size_t count = next(into, capacity);
      on_bytes(count);
      return count;
    });
  }
  check_unchanged(folder_, task, status_of(folder_, file, path));
  entry.digests[task.piece] = digest->value();
}

List Save::take_list(VersionId version) {
  List list{version, me_.per != Per::job};
  for (std::size_t i = 0; i < tasks_.size(); ++i) {
    if (i == 0 || tasks_[i - 1].entry != tasks_[i].entry)
      list.entries.push_back(std::move(entries_[tasks_[i].entry]));
  }
  return list;
}

void Save::write(Transaction& transaction, VersionId version, const OnBytes& on_bytes) {
  erase_vanished(transaction);
  Workers workers(folder_, me_.threads);
  std::vector<Task> batch;
  std::vector<Task> bare;
  std::uint64_t batched = 0;
  const auto flush = [&] {
    if (batch.empty()) return;
    put_small(transaction, std::exchange(batch, {}), workers);
    transaction.advance();
    on_bytes(std::exchange(batched, 0));
  };
  for (const Task& task : tasks_) {
    const std::uint64_t size = entries_[task.entry].size_of(task.piece);
    if (entries_[task.entry].kind != Kind::file) {
      bare.push_back(task);
    } else if (size > small_bytes) {
      put_large(transaction, task, on_bytes);
    } else {
      if (batched + size > batch_bytes || batch.size() == batch_tasks) flush();
      batch.push_back(task);
      batched += size;
    }
  }
  flush();

  // A name that came, went or moved since the scan shows in its folder's stamp.
  workers.for_each(bare.size(), 64, [&](std::size_t i, Folder& folder) {
    const std::string_view path = path_on_disk(entries_[bare[i].entry]);
    const auto now = folder.status(path);
    if (!now) fail_changed(folder, path);
    check_unchanged(folder, bare[i], *now);
  });
  transaction.put(list_key(me_.participant.rank), serial::encode(take_list(version)));
}

}  // namespace cairn::files
