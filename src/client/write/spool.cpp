#include "client/write/spool.hpp"

#include "base/text.hpp"
#include "base/units.hpp"
#include "client/write/spool_file.hpp"

namespace cairn::client {
namespace {

// The disk starts while puts still have this many batches to fill, so that both work at once.
constexpr std::size_t low_batches = 4;
constexpr Millis full_pause = 100ms;

bool is_small(std::size_t bytes) { return bytes < least_uncopied_bytes; }

/// Large pieces have pages of their own. The small ones are joined in a last buffer.
std::vector<Buffer> in_pages(const std::vector<Buffer>& pieces) {
  std::vector<Buffer> buffers;
  std::size_t joined = 0;
  for (const Buffer& piece : pieces) {
    if (is_small(piece.size())) {
      joined += piece.size();
    } else {
      buffers.push_back(piece);
    }
  }
  if (joined == 0) return buffers;
  std::byte* to = buffers.emplace_back(Buffer::allocate(joined)).data();
  for (const Buffer& piece : pieces) {
    if (is_small(piece.size())) to = std::copy_n(piece.data(), piece.size(), to);
  }
  return buffers;
}

}  // namespace

class Spool::Queue : public std::enable_shared_from_this<Queue> {
 public:
  Queue(MemoryPool memory, std::size_t batch_bytes, SpoolConfig disk)
      : memory_(std::move(memory)), batch_bytes_(batch_bytes), disk_(std::move(disk)) {
    if (disk_.folder.empty()) obstacle_ = "no spool folder is set";
  }

  void add(Batch batch) {
    const std::lock_guard lock(mutex_);
    if (closed_) return;
    entries_.push_back({std::move(batch), added_++});
    filled_.notify_one();
    if (disk_.folder.empty() || broken_) return;
    if (!entries_.back().batch.copies.empty()) in_memory_.push_back(entries_.back().number);
    if (!memory_is_low()) return;
    if (std::exchange(started_, true)) return work_.notify_one();
    const auto started = attempt([&] { start_detached([self = shared_from_this()] { self->serve(); }); });
    if (!started.ok()) give_up(started.failure());
  }

  void close(bool discard) {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    in_memory_.clear();
    if (discard) entries_.clear();
    filled_.notify_one();
    work_.notify_one();
    wanted_.notify_one();
  }

  std::optional<Batch> take(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    filled_.wait(lock, stop, [this] { return entries_.empty() ? closed_ : !entries_.front().slot || lost_; });
    check_stop(stop);
    if (lost_) raise(*lost_);
    if (entries_.empty()) return std::nullopt;
    Batch batch = std::move(entries_.front().batch);
    if (!in_memory_.empty() && in_memory_.front() == entries_.front().number) in_memory_.pop_front();
    entries_.pop_front();
    if (ended()) work_.notify_one();
    if (ended() || next_is_on_disk()) wanted_.notify_one();
    return batch;
  }

  std::string obstacle() const {
    const std::lock_guard lock(mutex_);
    return obstacle_;
  }

  std::uint64_t spilled_bytes() const {
    const std::lock_guard lock(mutex_);
    return spilled_bytes_;
  }

 private:
  struct Entry {
    Batch batch;
    std::uint64_t number = 0;
    std::optional<SpoolFile::Slot> slot;  ///< While its copies are on the disk alone.
    std::vector<std::uint32_t> sizes;     ///< Theirs.
  };

  bool ended() const { return lost_ || (closed_ && entries_.empty()); }
  bool next_is_on_disk() const { return !entries_.empty() && entries_.front().slot; }
  bool memory_is_low() const { return memory_.unused() < low_batches * batch_bytes_; }
  std::string name() const { return "the spool in " + quote(disk_.folder.string()); }

  /// Null once it has been taken.
  Entry* find(std::uint64_t number) {
    if (entries_.empty() || number < entries_.front().number) return nullptr;
    return &entries_[number - entries_.front().number];
  }

  /// What is on the disk may still be read.
  void give_up(const Status& why) {
    broken_ = true;
    in_memory_.clear();
    obstacle_ = fmt::format("{} failed: {}", name(), why.message);
  }

  // A write that hangs must not keep back what is on the disk already.
  void serve_reads(const SpoolFile& file) {
    std::unique_lock lock(mutex_);
    while (!ended()) next_is_on_disk() ? fetch(file, lock) : wanted_.wait(lock);
  }

  void serve() {
    std::shared_ptr<SpoolFile> file;  // Freeing its blocks takes a while, so it goes after the lock.
    std::unique_lock lock(mutex_);
    while (!ended()) {
      for (const SpoolFile::Slot& slot : std::exchange(read_slots_, {})) file->free(slot);
      if (in_memory_.empty() || !memory_is_low()) {
        work_.wait(lock);
      } else if (!spill(file, lock)) {
        work_.wait_for(lock, full_pause);
      }
    }
  }

  /// Moves the newest batch, which is the last to be needed. Until that is done it can still be taken from
  /// memory, so a slow disk never holds back what the links could carry.
  bool spill(std::shared_ptr<SpoolFile>& file, std::unique_lock<std::mutex>& lock) {
    const std::uint64_t number = in_memory_.back();
    std::vector<Buffer> pieces;
    const Batch& batch = find(number)->batch;
    pieces.reserve(batch.copies.size());
    for (const std::uint32_t index : batch.copies) pieces.push_back(batch.pieces[index].bytes);
    lock.unlock();
    auto written = attempt([&] {
      if (!file) {
        file = std::make_shared<SpoolFile>(disk_, batch_bytes_);
        start_detached([self = shared_from_this(), file] { self->serve_reads(*file); });
      }
      return file->write(in_pages(pieces));
    });
    pieces.clear();
    lock.lock();
    if (!written.ok()) return give_up(written.failure()), true;
    if (!written.value()) {
      obstacle_ = fmt::format("{} is full at {} for this host", name(), format_size(file->limit()));
      return false;
    }
    obstacle_.clear();
    Entry* entry = find(number);
    if (entry == nullptr) return file->free(*written.value()), true;
    if (const auto at = std::ranges::lower_bound(in_memory_, number); at != in_memory_.end())
      in_memory_.erase(at);
    entry->slot = std::move(written.value());
    for (const std::uint32_t index : entry->batch.copies)
      spilled_bytes_ += entry->sizes.emplace_back(std::exchange(entry->batch.pieces[index].bytes, {}).size());
    entry->batch.memory.reset();
    if (next_is_on_disk()) wanted_.notify_one();
    return true;
  }

  void fetch(const SpoolFile& file, std::unique_lock<std::mutex>& lock) {
    const SpoolFile::Slot slot = *entries_.front().slot;
    lock.unlock();
    auto read = attempt([&] { return file.read(slot); });
    lock.lock();
    read_slots_.push_back(slot);
    if (!read.ok()) {
      lost_ = failure(read.code(), "{} failed: {}", name(), read.failure().message);
    } else if (!entries_.empty()) {
      restore(entries_.front(), read.value());
    }
    filled_.notify_one();
  }

  static void restore(Entry& entry, const std::vector<Buffer>& buffers) {
    auto large = buffers.begin();
    std::size_t joined = 0;
    for (std::size_t i = 0; i < entry.sizes.size(); ++i) {
      const std::size_t size = entry.sizes[i];
      entry.batch.pieces[entry.batch.copies[i]].bytes =
          is_small(size) ? buffers.back().slice(std::exchange(joined, joined + size), size) : *large++;
    }
    entry.slot.reset();
  }

  const MemoryPool memory_;
  const std::size_t batch_bytes_;
  const SpoolConfig disk_;

  mutable std::mutex mutex_;
  std::condition_variable_any filled_;
  std::condition_variable work_;
  std::condition_variable wanted_;
  std::vector<SpoolFile::Slot> read_slots_;  ///< For the writing thread to free.
  std::deque<Entry> entries_;
  std::deque<std::uint64_t> in_memory_;  ///< The entries that may yet go to the disk, in order.
  std::uint64_t added_ = 0;
  std::uint64_t spilled_bytes_ = 0;
  bool closed_ = false;
  bool started_ = false;
  bool broken_ = false;
  std::string obstacle_;
  std::optional<Status> lost_;
};

Spool::Spool(const MemoryPool& memory, std::size_t batch_bytes, SpoolConfig disk)
    : queue_(std::make_shared<Queue>(memory, batch_bytes, std::move(disk))) {}

void Spool::add(Batch batch) { queue_->add(std::move(batch)); }
void Spool::close() { queue_->close(false); }
std::optional<Spool::Batch> Spool::take(const std::stop_token& stop) { return queue_->take(stop); }
void Spool::discard() { queue_->close(true); }
std::string Spool::obstacle() const { return queue_->obstacle(); }
std::uint64_t Spool::spilled_bytes() const { return queue_->spilled_bytes(); }

}  // namespace cairn::client
