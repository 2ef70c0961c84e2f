#include "client/read/get_loop.hpp"

#include <utility>

#include "client/read/key_order.hpp"

namespace cairn::client {
namespace {

// Reads in the writers' order have stopped waiting by then.
constexpr std::size_t least_pattern_keys = 12;
constexpr std::size_t most_pattern_keys = 32;

}  // namespace

std::shared_ptr<const GuessedBlocks> read_guessed(std::vector<std::string> keys,
                                                  const format::IndexReader& index, FrameReads reads,
                                                  ReadAhead& ahead, std::size_t most_bytes) {
  const auto guessed = std::make_shared<GuessedBlocks>();
  auto& blocks = guessed->blocks;
  blocks.resize(keys.size());
  format::IndexReader::Finger finger{.guesses = keys.front() < keys.back()};
  const auto key_of = [&](std::size_t i) { return std::string_view(keys[i]); };
  visit_in_key_order(index, in_key_order(keys.size(), key_of), key_of, [&](std::size_t i) {
    blocks[i].entry = index.find(format::block_key(keys[i]), finger).value_or("");
  });

  std::vector<std::optional<format::Extent>> extents;
  std::size_t bytes = 0;
  for (GuessedBlocks::Block& block : blocks) {
    if (block.entry.empty()) break;
    format::BlockEntry entry = format::parse_block(block.entry);
    block.key = std::move(keys[extents.size()]);
    const std::uint64_t memory =
        guessed->memory + sizeof block + block.key.size() + block.entry.size() + entry.size;
    if (memory > most_bytes) break;
    guessed->memory = memory;
    if (entry.first && entry.first->length < entry.size) entry.first.reset();
    if (extents.emplace_back(std::move(entry.first))) bytes += entry.size;
  }
  blocks.resize(extents.size());
  blocks.shrink_to_fit();

  guessed->bytes = Buffer::allocate(bytes);
  std::vector<format::FrameRef> places;
  std::byte* next = guessed->bytes.data();
  for (std::size_t i = 0; const auto& extent : extents) {
    if (extent) {
      reads.add(*extent, 0, extent->length, next);
      places.push_back({extent->segment, extent->offset, extent->frames.front()});
    }
    blocks[i].bytes = {next, extent ? extent->length : 0};
    next += blocks[i++].bytes.size();
  }
  ahead.note_guessed(places);
  reads.fill();
  return guessed;
}

std::shared_ptr<const GuessedBlocks::Block> GetLoop::take(std::string_view key) {
  const auto guessed = guessed_.lock();
  if (!guessed || taken_ == guessed->blocks.size() || guessed->blocks[taken_].key != key) return nullptr;
  const GuessedBlocks::Block& block = guessed->blocks[taken_++];
  guessed->blocks.size() - taken_ < most_pattern_keys ? remember(block.key) : recent_.clear();
  return {guessed, &block};
}

std::size_t GetLoop::note(const std::string& key, Wait wait) {
  guessed_.reset();
  const std::size_t taken = std::exchange(taken_, 0);
  if (wait != Wait::none) {
    waits_ = std::min(waits_ + (wait == Wait::archive ? 2 : 1), least_pattern_keys);
  } else if (taken == 0 && waits_ > 0) {
    --waits_;
  }
  waits_ > 0 ? remember(key) : recent_.clear();
  if (waits_ < least_pattern_keys || recent_.size() < least_pattern_keys / 2) return 0;
  // What is read in vain at a loop's end is bounded by what the loop has used.
  return std::max(least_pattern_keys, 2 * taken);
}

void GetLoop::remember(const std::string& key) {
  if (recent_.size() == most_pattern_keys) recent_.erase(recent_.begin());
  recent_.push_back(key);
}

ThreadLoops::Lent::Lent(ThreadLoops& all) {
  static std::atomic<std::size_t> threads;
  thread_local const std::size_t number = threads++;
  Place& place = all.places_[number % all.places_.size()];
  if (place.lent.test_and_set(std::memory_order_acquire)) return;
  place_ = &place;
  finger = {place.leaf.lock(), place.walk};
  loop = std::move(place.loop);
}

ThreadLoops::Lent::~Lent() {
  if (place_ == nullptr) return;
  place_->leaf = finger.leaf;
  place_->walk = finger.walk;
  place_->loop = std::move(loop);
  place_->lent.clear(std::memory_order_release);
}

}  // namespace cairn::client
