#include "node/key_shelf.hpp"

#include <algorithm>

namespace cairn::node {
namespace {

constexpr std::size_t key_page_bytes = 1 * MiB;

// One writer's entries with key >= `from`.
class ChunkCursor : public format::Cursor {
 public:
  ChunkCursor(std::span<const protocol::KeyChunk> chunks, std::string_view from) : from_(from) {
    const auto beyond = std::ranges::upper_bound(
        chunks, from, {}, [](const auto& chunk) { return std::string_view(chunk.first_key); });
    rest_ = {beyond == chunks.begin() ? beyond : beyond - 1, chunks.end()};
  }

  bool next() override {
    for (;;) {
      while (run_ && run_->next()) {
        if (from_.empty() || run_->key() >= from_) return from_ = {}, true;
      }
      if (rest_.empty()) return false;
      run_ = format::view_run(rest_.front().run);
      rest_ = rest_.subspan(1);
    }
  }
  std::string_view key() const override { return run_->key(); }
  std::string_view value() const override { return run_->value(); }

 private:
  std::span<const protocol::KeyChunk> rest_;
  std::string_view from_;
  std::unique_ptr<format::Cursor> run_;
};

}  // namespace

bool KeyShelf::put(protocol::PutKeys message) {
  const std::lock_guard lock(mutex_);
  if (whole_.contains(message.party)) return true;
  Chunks& chunks = arriving_[message.party];
  if (message.first_chunk > chunks.size()) fail(Errc::unavailable, "the writer's earlier keys are missing");
  chunks.resize(message.first_chunk);
  std::ranges::move(message.chunks, std::back_inserter(chunks));
  if (chunks.size() != message.total_chunks) return false;
  whole_[message.party] = std::make_shared<Chunks>(std::move(chunks));
  arriving_.erase(message.party);
  return true;
}

void KeyShelf::forget(commit::PartyId writer) {
  const std::lock_guard lock(mutex_);
  arriving_.erase(writer);
  whole_.erase(writer);
}

std::vector<std::shared_ptr<const KeyShelf::Chunks>> KeyShelf::find(
    const std::vector<commit::PartyId>& writers) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<const Chunks>> found;
  for (const commit::PartyId writer : writers) {
    const auto chunks = whole_.find(writer);
    if (chunks == whole_.end()) fail(Errc::unavailable, "a writer's keys are no longer at its home");
    found.push_back(chunks->second);
  }
  return found;
}

std::vector<std::string> KeyShelf::sample(const protocol::SampleKeys& request) const {
  // Writers' lists have the same shape, so a fixed stride would hit the same kind of key in each.
  std::vector<std::string> keys;
  std::uint64_t counter = request.writers.empty() ? 0 : request.writers.front();
  for (const auto& chunks : find(request.writers)) {
    for (ChunkCursor entries(*chunks, {}); entries.next();) {
      if (mix(++counter) % std::max<std::uint64_t>(request.stride, 1) == 0) keys.emplace_back(entries.key());
    }
  }
  return keys;
}

protocol::KeyPage KeyShelf::fetch(const protocol::FetchKeys& request) const {
  const auto writers = find(request.writers);
  std::vector<std::unique_ptr<format::Cursor>> inputs;
  inputs.reserve(writers.size());
  for (const auto& chunks : writers) inputs.push_back(std::make_unique<ChunkCursor>(*chunks, request.from));

  // A page ends only between different keys, so that a key which two ranks wrote comes twice.
  format::RunBuilder run;
  std::string last;
  for (const auto entries = format::merge(std::move(inputs)); entries->next();) {
    if (!request.to.empty() && entries->key() >= request.to) break;
    if (!last.empty() && entries->key() != last) return {run.finish(), std::string(entries->key())};
    run.add(entries->key(), entries->value());
    if (run.bytes() >= key_page_bytes) last = entries->key();
  }
  return {run.finish()};
}

}  // namespace cairn::node
