#include "files/fill.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <set>

#include "base/limits.hpp"
#include "base/result.hpp"
#include "files/properties.hpp"
#include "files/workers.hpp"

namespace cairn::files {
namespace {

// Files up to this size are fetched together, a batch at a time.
constexpr std::uint64_t small_bytes = 1 * MiB;
constexpr std::uint64_t batch_bytes = 4 * MiB;
constexpr std::size_t batch_tasks = 512;
// A large file starts for the disk in steps of this size, so that little is left for the final sync.
constexpr std::uint64_t write_back_bytes = 8 * MiB;

bool is_zero(ByteView bytes) {
  return bytes.size() >= page_bytes && bytes[0] == std::byte{0} &&
         std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

/// A range of one file, being written. Long runs of zeros become holes.
class Output {
 public:
  Output(Folder& tree, const Entry& entry, std::uint64_t offset)
      : tree_(tree),
        entry_(entry),
        file_(tree.open(entry.path, O_WRONLY | O_CREAT, first_mode(entry))),
        offset_(offset),
        written_back_(offset) {}

  /// Offsets must rise. What they pass over stays a hole.
  void write(std::uint64_t offset, ByteView bytes) {
    offset_ = offset + bytes.size();
    try {
      if (offset_ == entry_.size || !is_zero(bytes)) write_at(file_, bytes, offset);
    } catch (const IoError& error) {
      fail(Errc::io, "{}: {}", tree_.show(entry_.path), error.what());
    }
    if (offset_ - written_back_ < write_back_bytes) return;
    // Only a hint: the sync reports any failure.
    sync_file_range(file_.get(), static_cast<off_t>(written_back_),
                    static_cast<off_t>(offset_ - written_back_), SYNC_FILE_RANGE_WRITE);
    written_back_ = offset_;
  }

  /// `end` is that of the range.
  void finish(std::uint64_t end, const Syncer& syncer) {
    if (end == entry_.size && offset_ < end)
      tree_.check(ftruncate(file_.get(), static_cast<off_t>(end)), "extend", entry_.path);
    // A network file system reports a failed write when a descriptor is closed.
    tree_.check(close(dup(file_.get())), "write", entry_.path);
    if (entry_.piece_bytes == 0) set_properties(tree_, entry_, file_);
    syncer.wrote(file_, entry_.path);
  }

 private:
  const Folder& tree_;
  const Entry& entry_;
  const Descriptor file_;
  std::uint64_t offset_;
  std::uint64_t written_back_;
};

/// Those of the share, and those above anything in it.
void make_folders(const Wanted& wanted, const std::vector<Task>& share, Folder& tree,
                  const OnBytes& on_bytes) {
  std::set<std::string_view> paths;
  for (const Task& task : share) {
    const Entry& entry = wanted.entries[task.entry];
    std::string_view path = entry.kind == Kind::folder ? entry.path : parent_of(entry.path);
    while (!path.empty() && paths.insert(path).second) path = parent_of(path);
  }
  for (const std::string_view path : paths) {
    tree.make_folder(path, first_mode(*find(wanted.entries, path)));
    on_bytes(0);
  }
}

void make_link(Folder& tree, const Entry& entry) {
  const Place place = tree.locate(entry.path);
  tree.check(symlinkat(entry.target.c_str(), place.folder, place.name.c_str()), "create the symbolic link",
             entry.path);
  set_properties(tree, entry);
}

void write_batch(const Version& version, const Wanted& wanted, const std::vector<Task>& batch, Folder& tree,
                 const Syncer& syncer, const OnBytes& on_bytes) {
  std::size_t bytes = 0;
  for (const Task& task : batch) bytes += wanted.sources[task.entry]->size;
  const Buffer memory = Buffer::allocate(bytes);
  std::vector<FileRead> reads;
  std::size_t used = 0;
  for (const Task& task : batch) {
    const Entry* source = wanted.sources[task.entry];
    reads.push_back({source, 0, memory.span().subspan(used, source->size)});
    used += source->size;
  }
  FileReader(version).read(reads);
  for (std::size_t i = 0; i < batch.size(); ++i) {
    Output output(tree, wanted.entries[batch[i].entry], 0);
    output.write(0, reads[i].into);
    output.finish(reads[i].into.size(), syncer);
    on_bytes(reads[i].into.size());
  }
}

void write_large(const Version& version, const Wanted& wanted, const Task& task, Folder& tree,
                 const Syncer& syncer, const OnBytes& on_bytes) {
  const Entry& entry = wanted.entries[task.entry];
  const Range range{entry.offset_of(task.piece), entry.size_of(task.piece)};
  Output output(tree, entry, range.offset);
  stream_data(version, *wanted.sources[task.entry], range, [&](std::uint64_t offset, ByteView bytes) {
    output.write(offset, bytes);
    on_bytes(bytes.size());
  });
  output.finish(range.end(), syncer);
}

}  // namespace

void fill(const Version& version, const Wanted& wanted, const std::vector<Task>& share, Folder tree,
          unsigned threads, Syncer& syncer, const OnBytes& on_bytes) {
  make_folders(wanted, share, tree, on_bytes);
  std::vector<std::vector<Task>> batches;
  std::vector<Task> large;
  std::uint64_t batched = 0;
  for (const Task& task : share) {
    const Entry& entry = wanted.entries[task.entry];
    if (entry.kind == Kind::symbolic_link) {
      make_link(tree, entry);
      on_bytes(0);
    }
    if (entry.kind != Kind::file) continue;
    if (entry.size > small_bytes || wanted.sources[task.entry]->pieces() > 1) {
      large.push_back(task);
      continue;
    }
    if (batches.empty() || batched + entry.size > batch_bytes || batches.back().size() == batch_tasks) {
      batches.emplace_back();
      batched = 0;
    }
    batches.back().push_back(task);
    batched += entry.size;
  }
  // Threads that create files in one folder wait for each other, so those at work together stay far apart.
  const auto crew = static_cast<unsigned>(std::clamp<std::size_t>(batches.size(), 1, threads));
  const std::size_t stride = divide_up(batches.size(), crew);
  Workers(tree, crew).for_each(stride * crew, 1, [&](std::size_t turn, Folder& own) {
    const std::size_t i = turn % crew * stride + turn / crew;
    if (i >= batches.size()) return;
    write_batch(version, wanted, batches[i], own, syncer, on_bytes);
    syncer.wrote_files(batches[i].size());
  });
  Workers(tree, std::min(threads, most_streams)).for_each(large.size(), 1, [&](std::size_t i, Folder& own) {
    write_large(version, wanted, large[i], own, syncer, on_bytes);
  });
}

}  // namespace cairn::files
