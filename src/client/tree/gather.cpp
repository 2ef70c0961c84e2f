#include "client/tree/gather.hpp"

#include <algorithm>

#include "base/interrupt.hpp"
#include "base/result.hpp"
#include "client/tree/tree.hpp"

namespace cairn::files {
namespace {

constexpr std::size_t most_gathered_bytes = 32 * MiB;
constexpr std::uint64_t most_chunks_ahead = 16;
constexpr std::uint64_t chunks_in_log_block = log_block_bytes / chunk_bytes;

/// A host's signal handler may read while its thread fetches, and must not wait for that thread's chunks.
thread_local bool is_fetching = false;

/// For a chunk's bytes from `skip`.
ReadRequest request_for(const auto& place, std::size_t skip, ByteSpan into) {
  if (!place.key.empty()) return {place.key, place.index * chunk_bytes + skip, into.data(), into.size()};
  return {log_key(place.rank, place.index / chunks_in_log_block),
          place.index % chunks_in_log_block * chunk_bytes + skip, into.data(), into.size()};
}

// The list names these blocks, so one that is missing or short is no mistake of the caller's.
void read_listed(const StoredBlocks& blocks, const std::vector<ReadRequest>& requests) {
  try {
    if (!requests.empty()) blocks.read(requests);
  } catch (const Error& error) {
    if (error.code() != Errc::not_found && error.code() != Errc::invalid) throw;
    for (const ReadRequest& request : requests) {
      if (blocks.size_of(request.key).value_or(0) < request.offset + request.size)
        fail(Errc::corrupt, "the version lacks bytes of a file: {}", error.what());
    }
    throw;
  }
}

}  // namespace

/// Whole chunks that this thread fetches for the cache. Others may wait for them, so each is always settled.
class Gather::Fetch {
 public:
  explicit Fetch(const Origin& origin) : origin_(origin), cache_(*origin.cache) { is_fetching = true; }
  Fetch(const Fetch&) = delete;
  ~Fetch() {
    is_fetching = false;
    for (Own& own : own_) {
      cache_.forget(own.key);
      own.promise.set_value({});
    }
  }

  std::optional<ChunkCache::Chunk> find(const Place& place) const { return cache_.find(key_of(place)); }

  /// Empty if there is no such chunk.
  std::optional<ChunkCache::Chunk> start(const Place& place) {
    if (auto chunk = find(place)) return chunk;
    const ReadRequest first = request_for(place, 0, {});
    const std::uint64_t size = origin_.blocks.size_of(first.key).value_or(0);
    if (size <= first.offset) return std::nullopt;
    std::list<Own> own;
    own.push_back({key_of(place), Buffer::allocate(std::min(chunk_bytes, size - first.offset))});
    ChunkCache::Chunk chunk = own.back().promise.get_future();
    if (!cache_.add(own.back().key, chunk, own.back().bytes.size())) return find(place);
    own_.splice(own_.end(), own);
    requests_.push_back(request_for(place, 0, own_.back().bytes.span()));
    return chunk;
  }

  /// Starts as many chunks after this one as have lately been read just before it.
  void start_ahead(Place place, std::uint64_t most) {
    std::uint64_t behind = 0;
    for (Place before = place; behind < most && before.index-- > 0 && find(before);) ++behind;
    for (++place.index; behind > 0 && start(place); --behind) ++place.index;
  }

  void run() {
    try {
      if (!requests_.empty()) origin_.blocks.read(requests_);
    } catch (const Corrupt&) {
      return;  // The damage may be in bytes that nobody wants.
    }
    for (; !own_.empty(); own_.pop_front()) own_.front().promise.set_value(own_.front().bytes);
  }

 private:
  struct Own {
    ChunkCache::Key key;
    Buffer bytes;
    std::promise<Buffer> promise;
  };

  ChunkCache::Key key_of(const Place& place) const {
    return {origin_.reader, place.index, place.key.empty() ? log_key(place.rank, 0) : place.key};
  }

  const Origin& origin_;
  ChunkCache& cache_;
  std::list<Own> own_;
  std::vector<ReadRequest> requests_;
};

void Gather::add_from_block(std::string key, std::uint64_t offset, ByteSpan into) {
  add({std::move(key)}, offset, into);
}

void Gather::add_from_log(std::uint32_t rank, std::uint64_t at, ByteSpan into) { add({{}, rank}, at, into); }

void Gather::add(Place place, std::uint64_t offset, ByteSpan into) {
  for (std::size_t size = 0; !into.empty(); offset += size, into = into.subspan(size)) {
    const std::size_t skip = offset % chunk_bytes;
    size = std::min(into.size(), chunk_bytes - skip);
    place.index = offset / chunk_bytes;
    Need& need = needs_[place];
    need.copies.push_back({skip, into.first(size)});
    need.from = std::min(need.from, skip);
    need.to = std::max(need.to, skip + size);
    const bool takes_chunk = origin_.cache ? need.copies.size() == 1 : need.copies.size() == 2;
    held_bytes_ += 2 * sizeof(Copy) + (takes_chunk && size < chunk_bytes ? chunk_bytes : 0);
    if (held_bytes_ > most_gathered_bytes) finish();
  }
}

void Gather::finish() {
  held_bytes_ = 0;
  Needs needs = std::exchange(needs_, {});
  read_exactly(origin_.cache && !is_fetching ? read_through_cache(std::move(needs)) : std::move(needs));
}

Gather::Needs Gather::read_through_cache(Needs needs) const {
  std::vector<std::pair<Needs::iterator, ChunkCache::Chunk>> coming;
  {
    Fetch fetch(origin_);
    std::map<std::pair<std::string_view, std::uint32_t>, const Place*> last_missed;
    for (auto need = needs.begin(); need != needs.end(); ++need) {
      const Place& place = need->first;
      auto chunk = fetch.find(place);
      // A chunk that is wanted whole will hardly be wanted again.
      if (!chunk && need->second.copies[0].into.size() < chunk_bytes) {
        chunk = fetch.start(place);
        last_missed[{place.key, place.rank}] = &place;
      }
      if (chunk) coming.emplace_back(need, *chunk);
    }
    for (const auto& [stream, place] : last_missed) {
      fetch.start_ahead(
          *place, std::min(most_chunks_ahead, origin_.cache->capacity_in_chunks() / 4 / last_missed.size()));
    }
    fetch.run();
  }
  for (const auto& [need, chunk] : coming) {
    const Buffer& bytes = await(chunk);
    if (bytes.size() < need->second.to) continue;
    for (const auto& [skip, into] : need->second.copies)
      std::copy_n(bytes.data() + skip, into.size(), into.data());
    needs.erase(need);
  }
  return needs;
}

void Gather::read_exactly(const Needs& needs) const {
  std::vector<ReadRequest> requests;
  std::vector<std::pair<const Need*, Buffer>> scattered;
  const std::byte* last_end = nullptr;
  for (const auto& [place, need] : needs) {
    ByteSpan into = need.copies[0].into;
    if (need.copies.size() > 1)
      into = scattered.emplace_back(&need, Buffer::allocate(need.to - need.from)).second.span();
    ReadRequest request = request_for(place, need.from, into);
    if (into.data() == last_end && request.key == requests.back().key &&
        request.offset == requests.back().offset + requests.back().size) {
      requests.back().size += request.size;
    } else {
      requests.push_back(std::move(request));
    }
    last_end = into.data() + into.size();
  }
  read_listed(origin_.blocks, requests);
  for (const auto& [need, bytes] : scattered) {
    for (const auto& [skip, into] : need->copies)
      std::copy_n(bytes.data() + (skip - need->from), into.size(), into.data());
  }
}

}  // namespace cairn::files
