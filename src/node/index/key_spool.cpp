#include "node/index/key_spool.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/disk_call.hpp"
#include "base/file.hpp"
#include "client/segments/key_chunks.hpp"

namespace cairn::node {
namespace {

constexpr std::uint64_t largest_page_bytes = 1 * MiB;
constexpr std::size_t most_sample_bytes = 4 * MiB;

// After a failed read, keys stay in memory for this long.
constexpr Millis distrust = 60s;

/// Picks about every `stride`th key.
class Sampler {
 public:
  // Homes' lists have the same shape, so a fixed stride would hit the same places in each.
  Sampler(std::uint64_t stride, std::vector<std::string>& samples)
      : below_(stride == 0 ? 0 : UINT64_MAX / stride), samples_(samples) {}

  /// The key stands for that many entries.
  void add(std::string_view key, std::uint32_t entries) {
    for (; entries > 0; --entries) {
      if (mix(++counter_) >= below_) continue;
      bytes_ += samples_.emplace_back(key).size();
      if (bytes_ > most_sample_bytes) halve();
    }
  }

 private:
  // Fewer samples only make the ranges less even.
  void halve() {
    bytes_ = 0;
    for (std::size_t kept = 0; kept < samples_.size() / 2; ++kept) {
      samples_[kept] = std::move(samples_[2 * kept + 1]);
      bytes_ += samples_[kept].size();
    }
    samples_.resize(samples_.size() / 2);
    below_ /= 2;
  }

  std::uint64_t below_;
  std::vector<std::string>& samples_;
  std::uint64_t counter_ = random_u64();
  std::size_t bytes_ = 0;
};

/// The entries with `from` <= key < `to` in the runs that `next_run` gives, until it gives none.
class RangeCursor : public format::Cursor {
 public:
  using NextRun = std::function<std::unique_ptr<format::Cursor>()>;

  RangeCursor(NextRun next_run, std::string from, std::string to)
      : next_run_(std::move(next_run)), from_(std::move(from)), to_(std::move(to)) {}

  bool next() override {
    do {
      while (run_ && run_->next()) {
        if (from_.empty() || run_->key() >= from_) return from_.clear(), to_.empty() || run_->key() < to_;
      }
      run_ = next_run_();
    } while (run_);
    return false;
  }
  std::string_view key() const override { return run_->key(); }
  std::string_view value() const override { return run_->value(); }

 private:
  NextRun next_run_;
  std::string from_;
  std::string to_;
  std::unique_ptr<format::Cursor> run_;
};

}  // namespace

std::unique_ptr<format::Cursor> read_page(protocol::KeyPage page, std::string from, std::string to) {
  if (page.chunks.empty()) return format::read_run(std::move(page.run));
  auto next_run = [chunks = std::move(page.chunks), next = std::size_t{0}]() mutable {
    return next < chunks.size() ? client::read_chunk(chunks[next++]) : nullptr;
  };
  return std::make_unique<RangeCursor>(std::move(next_run), std::move(from),
                                       page.next.value_or(std::move(to)));
}

/// Chunks in key order.
class KeySpool::List {
 public:
  explicit List(KeySpool& shelf) : shelf_(shelf) {}
  ~List() { shelf_.used_bytes_ -= kept_bytes_; }

  void add(protocol::KeyChunk given, bool may_spill = true) {
    Chunk& chunk = chunks_.emplace_back(Chunk{std::move(given.first_key), file_bytes_, given.run.size()});
    chunk.entries = std::min<std::size_t>(given.entries, client::key_chunk_bytes);
    if (may_spill && shelf_.used_bytes_ + chunk.length > shelf_.memory_bytes_ && spill(given.run)) return;
    kept_bytes_ += chunk.length;
    shelf_.used_bytes_ += chunk.length;
    chunk.kept = std::move(given.run);
  }

  std::size_t size() const { return chunks_.size(); }
  std::uint64_t bytes() const { return kept_bytes_ + file_bytes_; }
  bool has_file() const { return file_bytes_ > 0; }
  void sample(Sampler& sampler) const {
    for (const Chunk& chunk : chunks_) sampler.add(chunk.first_key, chunk.entries);
  }
  bool doubted() const { return has_file() && shelf_.read_failed_.load() >= began_; }

  /// The first chunk that can have `key` or a higher one.
  std::size_t seek(std::string_view key) const {
    const auto found = std::ranges::lower_bound(
        chunks_, key, {}, [](const Chunk& at) -> std::string_view { return at.first_key; });
    return std::max<std::size_t>(found - chunks_.begin(), 1) - 1;
  }

  const std::string& first_key(std::size_t number) const { return chunks_[number].first_key; }
  std::string read(std::size_t number) const {
    const Chunk& chunk = chunks_[number];
    if (chunk.kept.size() == chunk.length) return chunk.kept;
    std::string run(chunk.length, '\0');
    const DiskCall call;
    try {
      read_at(file_, std::as_writable_bytes(std::span(run)), chunk.offset);
    } catch (const IoError&) {
      shelf_.read_failed_ = Clock::now();
      throw;
    }
    return run;
  }

 private:
  struct Chunk {
    std::string first_key;
    std::uint64_t offset = 0;  ///< In the file, unless it is kept.
    std::size_t length = 0;
    std::string kept;
    std::uint32_t entries = 0;
  };

  // A node whose disk is full or has failed is still a home, so its writers' keys then exceed the budget.
  bool spill(std::string_view run) {
    if (Clock::now() < shelf_.read_failed_.load() + distrust || std::exchange(refused_, true)) return false;
    try {
      const DiskCall call;
      if (!file_) file_ = open_file(shelf_.folder_, O_RDWR | O_TMPFILE);
      write_at(file_, bytes_of(run), file_bytes_);
    } catch (const Error& error) {
      spdlog::warn("keys stay in memory beyond the budget: {}", error.what());
      return false;
    }
    file_bytes_ += run.size();
    refused_ = false;
    return true;
  }

  KeySpool& shelf_;
  const Instant began_ = Clock::now();
  std::vector<Chunk> chunks_;
  std::size_t kept_bytes_ = 0;
  Descriptor file_;
  std::atomic<std::uint64_t> file_bytes_ = 0;
  bool refused_ = false;
};

bool KeySpool::put(protocol::PutKeys message) {
  std::unique_lock lock(mutex_);
  if (const auto other = writers_.find(message.party);
      other != writers_.end() && other->second.revised != message.revised) {
    if (!message.revised) return false;
    discard(std::move(writers_.extract(other).mapped().list));
  }
  if (message.first_chunk == 0 && !writers_.contains(message.party))
    writers_[message.party] = {.list = std::make_shared<List>(*this), .revised = message.revised};
  const auto known = writers_.find(message.party);
  std::shared_ptr<List> list;
  if (known != writers_.end()) {
    Writer& writer = known->second;
    if (writer.whole && !writer.list->doubted()) return true;
    if (writer.whole && !writer.again) writer.again = std::make_shared<List>(*this);
    list = writer.whole ? writer.again : writer.list;
  }
  if (!list || message.first_chunk > list->size())
    fail(Errc::unavailable, "the writer's earlier keys are missing");
  lock.unlock();

  // A writer that starts again sends the same chunks.
  for (std::size_t i = list->size() - message.first_chunk; i < message.chunks.size(); ++i)
    list->add(std::move(message.chunks[i]));

  lock.lock();
  const auto still = writers_.find(message.party);
  if (still == writers_.end() || list->size() != message.total_chunks) return true;
  Writer& writer = still->second;
  if (list == writer.again) discard(std::exchange(writer.list, std::move(writer.again)));
  if (list == writer.list) writer.whole = true;
  return true;
}

void KeySpool::keep(commit::PartyId writer, std::string chunk, bool revised) {
  auto list = std::make_shared<List>(*this);
  list->add({.run = std::move(chunk)}, false);
  const std::lock_guard lock(mutex_);
  Writer& known = writers_[writer];
  // Revised keys may have overtaken their receipt.
  if (revised || !known.revised) discard(std::exchange(known, {std::move(list), true, revised}).list);
}

bool KeySpool::wants_again(commit::PartyId writer) const {
  const std::lock_guard lock(mutex_);
  const auto found = writers_.find(writer);
  return found != writers_.end() && found->second.whole && found->second.list->doubted();
}

bool KeySpool::has_all(commit::PartyId writer) const {
  const std::lock_guard lock(mutex_);
  const auto found = writers_.find(writer);
  return found != writers_.end() && found->second.whole;
}

void KeySpool::forget(commit::PartyId writer) {
  const std::lock_guard lock(mutex_);
  if (auto gone = writers_.extract(writer)) discard(std::move(gone.mapped().list));
}

void KeySpool::keep_merged(const std::function<bool(TxnId)>& wanted) {
  const std::lock_guard lock(mutex_);
  drop_merged([&](const commit::Series& series) { return !wanted(series.txn); });
}

void KeySpool::add_merged(std::uint64_t list, Merged merged) {
  const std::lock_guard lock(mutex_);
  const commit::Series own = merged.series;
  merged_[list] = std::move(merged);
  commit::Series latest = own;
  for (const auto& [id, other] : merged_) {
    if (other.series.txn == own.txn) latest = std::max(latest, other.series);
  }
  drop_merged([&](const commit::Series& series) { return series.txn == own.txn && series < latest; });
  if (own < latest) fail(Errc::unavailable, "a later build of the index has begun");
}

void KeySpool::drop_merged(const std::function<bool(const commit::Series&)>& ended) {
  for (auto entry = merged_.begin(); entry != merged_.end();) {
    if (ended(entry->second.series)) {
      for (auto& list : entry->second.lists) discard(std::move(list));
      entry = merged_.erase(entry);
    } else {
      ++entry;
    }
  }
}

// Closing a large file takes a while.
void KeySpool::discard(std::shared_ptr<const List> list) {
  if (!list || !list->has_file()) return;
  closing_.run([list = std::move(list)]() mutable { list.reset(); });
}

std::unique_ptr<format::Cursor> KeySpool::entries_of(const Lists& lists, std::string_view from) {
  std::vector<std::unique_ptr<format::Cursor>> inputs;
  for (const auto& list : lists) {
    auto next_run = [list, next = list->seek(from)]() mutable {
      return next < list->size() ? client::read_chunk(list->read(next++)) : nullptr;
    };
    inputs.push_back(std::make_unique<RangeCursor>(std::move(next_run), std::string(from), ""));
  }
  return format::merge(std::move(inputs));
}

KeySpool::Lists KeySpool::lists_of(const protocol::MergeKeys& request) const {
  Lists lists;
  for (const commit::PartyId writer : request.writers) {
    const auto found = writers_.find(writer);
    if (found == writers_.end() || !found->second.whole ||
        found->second.revised != request.revised.contains(writer))
      fail(Errc::unavailable, "a writer's keys are no longer at its home");
    lists.push_back(found->second.list);
  }
  return lists;
}

protocol::MergedKeys KeySpool::merge(const protocol::MergeKeys& request, const std::stop_token& stop,
                                     std::vector<std::unique_ptr<format::Cursor>> neighbours) {
  std::unique_lock lock(mutex_);
  Merged merged{request.series, lists_of(request)};
  lock.unlock();

  protocol::MergedKeys reply{random_u64()};
  Sampler sampler(request.stride, reply.samples);
  std::uint64_t all_chunks = 0;
  std::uint64_t all_bytes = 0;
  for (const auto& list : merged.lists) {
    all_chunks += list->size();
    all_bytes += list->bytes();
  }
  // A fetch unpacks about one chunk of each list in vain. Where that is little, merging them first would only
  // be one more pass, on one thread.
  const std::uint64_t chunks_per_fetch =
      std::min(all_chunks / std::max<std::uint64_t>(request.ranges, 1),
               std::min(request.page_bytes, largest_page_bytes) / client::key_chunk_bytes);
  const bool fetched_once = request.stride == 0 && all_bytes <= request.page_bytes / 2;
  if (!neighbours.empty() || (!fetched_once && chunks_per_fetch < 2 * merged.lists.size())) {
    neighbours.push_back(entries_of(merged.lists, {}));
    merged.lists = {list_of(*format::merge(std::move(neighbours)), stop,
                            [&](std::string_view key) { sampler.add(key, 1); })};
  } else {
    for (const auto& list : merged.lists) list->sample(sampler);
  }
  add_merged(reply.list, std::move(merged));
  return reply;
}

std::shared_ptr<const KeySpool::List> KeySpool::list_of(format::Cursor& entries, const std::stop_token& stop,
                                                        const auto& visit) {
  auto list = std::make_shared<List>(*this);
  client::ChunkWriter chunks([&](protocol::KeyChunk chunk) {
    check_stop(stop);
    list->add(std::move(chunk));
  });
  while (entries.next()) {
    chunks.add(entries.key(), entries.value());
    visit(entries.key());
  }
  chunks.finish();
  return list;
}

void KeySpool::copy(std::uint64_t list, const commit::Series& series, format::Cursor& entries,
                    const std::stop_token& stop) {
  add_merged(list, {series, {list_of(entries, stop, [](std::string_view) {})}});
}

std::unique_ptr<format::Cursor> KeySpool::read(std::uint64_t list) const {
  const std::lock_guard lock(mutex_);
  const auto found = merged_.find(list);
  return found == merged_.end() ? nullptr : entries_of(found->second.lists, {});
}

protocol::KeyPage KeySpool::fetch(const protocol::FetchKeys& request) const {
  std::unique_lock lock(mutex_);
  const auto found = merged_.find(request.list);
  if (found == merged_.end()) fail(Errc::unavailable, "the merged keys are no longer at their home");
  const Lists lists = found->second.lists;
  lock.unlock();
  const std::uint64_t most_bytes = std::min(request.bytes, largest_page_bytes);
  const auto in_range = [&](std::string_view key) { return request.to.empty() || key < request.to; };
  if (lists.size() == 1) {
    const List& list = *lists.front();
    protocol::KeyPage page;
    std::uint64_t bytes = 0;
    for (std::size_t next = list.seek(request.from); next < list.size() && in_range(list.first_key(next));
         ++next) {
      if (bytes > most_bytes && list.first_key(next) > request.from)
        return page.next = list.first_key(next), page;
      bytes += page.chunks.emplace_back(list.read(next)).size();
    }
    return page;
  }
  const auto cursor = entries_of(lists, request.from);
  format::Cursor& entries = *cursor;

  // A page ends only between different keys, so that a key which two ranks wrote comes twice.
  format::RunBuilder run;
  std::string last;
  while (entries.next() && in_range(entries.key())) {
    if (!last.empty() && entries.key() != last) return {run.finish(), std::string(entries.key())};
    run.add(entries.key(), entries.value());
    if (run.bytes() >= most_bytes) last = entries.key();
  }
  return {run.finish()};
}

}  // namespace cairn::node
