#include "store/recovery.hpp"

#include <spdlog/spdlog.h>

#include <atomic>
#include <future>
#include <set>

namespace cairn::store {
namespace {

struct Found {
  FileName name;
  std::vector<Entry> entries;
  std::uint64_t end = 0;
  bool sealed = false;
  bool partly_read = false;
};

/// Reads ahead through a file. What the disk cannot read, or the file lacks, shows as zeros.
class Window {
 public:
  explicit Window(Handle& handle) : handle_(handle), file_bytes_(round_up(handle.size(), page_bytes)) {}

  std::uint64_t file_bytes() const { return file_bytes_; }
  /// Whether it has shown zeros for a page that the disk could not read.
  bool failed() const { return failed_; }

  /// The range must lie in the file. The view lasts until the next call.
  ByteSpan at(std::uint64_t offset, std::uint64_t bytes) {
    if (offset < start_ || offset + bytes > start_ + pages_.size()) {
      start_ = offset;
      pages_ = Buffer::allocate(std::min(bytes + 4 * MiB, file_bytes_ - offset));
      if (!fill(pages_.span(), offset)) {
        for (std::size_t at = 0; at < pages_.size(); at += page_bytes) {
          failed_ |= !fill(pages_.span().subspan(at, page_bytes), offset + at);
        }
      }
    }
    return pages_.span().subspan(offset - start_, bytes);
  }

 private:
  bool fill(ByteSpan out, std::uint64_t offset) {
    std::size_t filled = 0;
    const auto error = error_of([&] { filled = handle_.read(out, offset); });
    if (error && error->trouble() != Trouble::broken) throw DiskError(*error);
    std::ranges::fill(out.subspan(filled), std::byte{0});
    return !error;
  }

  Handle& handle_;
  std::uint64_t file_bytes_;
  std::uint64_t start_ = 0;
  Buffer pages_;
  bool failed_ = false;
};

bool read_table(Window& window, Found& file) {
  const std::uint64_t size = window.file_bytes();
  if (size == 0) return false;
  const auto start = find_table(window.at(size - page_bytes, page_bytes), file.name, size);
  if (!start) return false;
  auto entries = decode_table(window.at(*start, size - *start), file.name, *start);
  if (!entries) return false;
  file.entries = std::move(*entries);
  file.end = *start;
  return true;
}

/// The whole record that starts at a page, if one does.
std::optional<Entry> record_at(Window& window, const FileName& name, std::uint64_t offset) {
  std::array<std::byte, format::shard_header_bytes> plain{};
  std::ranges::copy(window.at(offset, page_bytes).first(plain.size()), plain.begin());
  toggle_header_mask(plain, name, offset);
  auto read = attempt([&] { return format::read_shard_header(plain); });
  if (read.code() == Errc::refused) raise(read.failure());
  if (!read.ok()) return std::nullopt;

  const format::ShardHeader& header = read.value();
  const std::uint64_t bytes = format::disk_bytes(header.length);
  if (header.id.segment.pack.txn != name.txn || offset + bytes > window.file_bytes()) {
    return std::nullopt;
  }
  const ByteSpan record = window.at(offset, bytes).first(plain.size() + header.length);
  std::ranges::copy(plain, record.begin());
  if (!attempt([&] { return format::check_shard(record); }).ok()) return std::nullopt;
  return Entry(header, offset);
}

/// Tries every page that no whole record covers, so neither a hole nor a bad header hides what follows.
void scan(Handle& handle, Found& file) {
  Window window(handle);
  for (std::uint64_t offset = 0; offset < window.file_bytes();) {
    if (const auto entry = record_at(window, file.name, offset)) {
      file.entries.push_back(*entry);
      offset = file.end = entry->end();
    } else {
      offset += page_bytes;
    }
  }
  file.partly_read = window.failed();
  if (file.partly_read) file.end = window.file_bytes();
}

void examine(Disk& disk, Found& file) {
  const auto handle = disk.open(file.name.text(), Access::write);
  Window tail(*handle);
  file.sealed = read_table(tail, file);
  if (file.sealed) return;
  // A process that crashed may have left records that read well but are not durable.
  handle->sync();
  scan(*handle, file);
  if (file.end < tail.file_bytes()) handle->truncate(file.end);
}

void examine_all(Disk& disk, std::vector<Found>& files, std::size_t threads) {
  std::atomic<std::size_t> next = 0;
  std::vector<std::future<void>> workers(std::min(threads, files.size()));
  for (auto& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (std::size_t index = next++; index < files.size(); index = next++) examine(disk, files[index]);
    });
  }
  for (auto& worker : workers) worker.get();
}

void check_format(const State& state, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (const auto version = parse_format_marker(name); version && *version > buffer_format) {
      fail(Errc::refused, "{} is a buffer of format {}, and this Cairn reads up to format {}: upgrade it",
           state.options.folder.string(), *version, buffer_format);
    }
  }
}

void adopt(Holdings& holdings, const Found& found) {
  // A file that was copied in may repeat a serial.
  if (found.name.serial < holdings.next_serial()) {
    fail(Errc::corrupt, "{} repeats another file's serial: the folder mixes two buffers", found.name.text());
  }
  File& file = holdings.add_file(found.name);
  holdings.close(file);
  holdings.resize(file, found.end, found.entries.size());
  file.created = Clock::now();
  file.sealed = found.sealed;
  file.entries.reserve(found.entries.size());
  for (const Entry& entry : found.entries) holdings.publish(file, entry);
  holdings.set_partly_read(file, found.partly_read);
  file.suspect = found.partly_read;
  if (found.partly_read) spdlog::warn("{} cannot be read whole, and is left as it is", found.name.text());
}

// It changes nothing on the disk, where the file may be recycled meanwhile.
void scan_again(State& state, File& file) {
  Found found{file.name};
  if (!attempt([&] { scan(*state.disk->open(file.name.text(), Access::read), found); }).ok()) return;
  const Guard guard(state);
  if (file.retired) return;
  std::set<std::uint64_t> known;
  for (const Entry& entry : file.entries) known.insert(entry.offset());
  for (const Entry& entry : found.entries) {
    if (!known.contains(entry.offset()) && state.holdings.locate(entry.id(file.name.txn)) == nullptr)
      state.holdings.publish(file, entry);
  }
  state.holdings.set_partly_read(file, found.partly_read);
}

}  // namespace

void recover(State& state) {
  Disk& disk = *state.disk;
  const std::vector<std::string> names = disk.list();
  check_format(state, names);

  std::set<TxnId> kept;
  for (const std::string& name : names) {
    if (const auto txn = parse_kept_marker(name)) kept.insert(*txn);
  }
  state.holdings.keep(kept);

  std::vector<Found> files;
  for (const std::string& name : names) {
    const auto file = FileName::parse(name);
    if (name == probe_file) {
      disk.remove(name);
    } else if (file) {
      files.push_back({*file});
    }
  }
  std::ranges::sort(files, {}, [](const Found& file) { return file.name.serial; });
  disk.open(format_marker(), Access::create);
  examine_all(disk, files, state.tuning.start_threads);

  for (Found& file : files) {
    if (file.entries.empty() && !file.partly_read) {
      disk.remove(file.name.text());
    } else {
      adopt(state.holdings, file);
    }
    file = {};
  }
  for (const std::string& name : names) {
    const auto txn = parse_trimmed_marker(name);
    if (!txn) continue;
    if (state.holdings.file_count(*txn) == 0) {
      disk.remove(name);
    } else {
      state.holdings.mark_trimmed(*txn);
    }
  }
  // A power cut can bring back deleted files. Tables must not add to a folder that is then overfull.
  if (state.holdings.used_bytes() > state.options.capacity_bytes) {
    for (const auto& [serial, file] : state.holdings.files()) file->suspect |= !file->sealed;
  }
  disk.sync_folder();
  state.ceiling_bytes = state.holdings.used_bytes() + disk.free_bytes();
}

void rescan(State& state) {
  for (Millis rest = state.tuning.watch_period;; rest = std::min(2 * rest, state.tuning.most_rescan_rest)) {
    std::vector<std::shared_ptr<File>> files;
    {
      const Guard guard(state);
      for (const auto& [serial, file] : state.holdings.files()) {
        if (file->partly_read) files.push_back(file);
      }
    }
    if (files.empty()) return;
    const Instant due = after(rest);
    for (const auto& file : files) {
      if (!state.sleep_until(due)) return;
      scan_again(state, *file);
    }
  }
}

}  // namespace cairn::store
