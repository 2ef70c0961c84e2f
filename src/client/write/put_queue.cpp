#include "client/write/put_queue.hpp"

#include <fmt/ranges.h>

#include <cstring>

#include "base/text.hpp"
#include "commit/protocol/validate.hpp"

namespace cairn::client {
namespace {

constexpr std::size_t batch_pieces = 1024;
constexpr std::size_t shared_bytes = 256 * KiB;

using Chunk16 __attribute__((vector_size(16))) = long long;

void store_around_caches(const std::byte* from, std::byte* to) {
  Chunk16 chunk;
  std::memcpy(&chunk, from, sizeof chunk);
#if defined(__clang__)
  __builtin_nontemporal_store(chunk, reinterpret_cast<Chunk16*>(to));
#elif defined(__x86_64__)
  __builtin_ia32_movntdq(reinterpret_cast<Chunk16*>(to), chunk);
#else
  std::memcpy(to, &chunk, sizeof chunk);
#endif
}

/// Writing around the caches spares reading the old bytes first, as memcpy does for much larger copies.
void copy_far(ByteView from, std::byte* to) {
  constexpr std::size_t line_bytes = 64;
  constexpr std::size_t prefetch_bytes = 2 * KiB;
  std::size_t at = std::min(from.size(), -reinterpret_cast<std::uintptr_t>(to) % line_bytes);
  std::copy_n(from.data(), at, to);
  for (; at + prefetch_bytes < from.size(); at += line_bytes) {
    __builtin_prefetch(&from[at + prefetch_bytes]);
    for (std::size_t in = 0; in < line_bytes; in += sizeof(Chunk16))
      store_around_caches(&from[at + in], to + at + in);
  }
  std::copy_n(from.data() + at, from.size() - at, to + at);
  std::atomic_thread_fence(std::memory_order_seq_cst);  // Such stores are otherwise unordered.
}

}  // namespace

PutQueue::PutQueue(Context& context, std::stop_token stop)
    : memory_(context.intake_memory), batch_bytes_(context.batch_bytes), stop_(std::move(stop)) {}

void PutQueue::check(std::string_view key, const Layout& layout, std::optional<std::uint64_t> size) {
  commit::check_key(key);
  if (!is_known(layout.type)) fail(Errc::invalid, "the block {} has an unknown element type", quote(key));
  if (layout.shape.size() > limits::dimensions) {
    fail(Errc::invalid, "the block {} has {} dimensions; the limit is {}", quote(key), layout.shape.size(),
         limits::dimensions);
  }
  if (!size) return;
  std::uint64_t expected = size_of(layout.type);
  bool overflow = false;
  for (const std::uint64_t extent : layout.shape)
    overflow |= __builtin_mul_overflow(expected, extent, &expected);
  if (layout.shape.empty() ? *size % expected != 0 : overflow || *size != expected) {
    fail(Errc::invalid, "the block {} has {} bytes, which does not fit shape {} with elements of {} bytes",
         quote(key), *size, layout.shape, size_of(layout.type));
  }
}

template <class Fill>
void PutQueue::add_copy(Piece piece, std::size_t total, const Fill& fill) {
  const std::size_t frame = format::plan_frames(piece.layout).frame_bytes;
  std::size_t done = 0;
  do {
    piece.bytes = room(std::min(total - done, frame));
    fill(done, piece.bytes.span());
    done += piece.bytes.size();
    piece.whole = piece.bytes.size() == total;
    add(std::exchange(piece, {}));
  } while (done < total);
}

void PutQueue::copy_dense(Piece piece, ByteView bytes) {
  add_copy(std::move(piece), bytes.size(), [&](std::size_t offset, ByteSpan into) {
    if (into.size() >= least_uncopied_bytes) {
      copy_far(bytes.subspan(offset, into.size()), into.data());
    } else {
      std::copy_n(bytes.data() + offset, into.size(), into.data());
    }
  });
}

void PutQueue::copy(std::string_view key, ByteView bytes, const Layout& layout) {
  copy_dense({std::string(key), layout}, bytes);
}

void PutQueue::copy_box(std::string index_key, const CellMap& cells, Layout layout) {
  Piece piece{.key = std::move(index_key), .layout = std::move(layout), .box = true};
  if (cells.dense()) return copy_dense(std::move(piece), {cells.memory(), cells.end()});
  add_copy(std::move(piece), cells.end(), std::bind_front(&CellMap::gather, &cells));
}

void PutQueue::borrow(std::string_view key, ByteView bytes, const Layout& layout) {
  check_stop(stop_);
  add({std::string(key), layout, Buffer::borrow(bytes), true});
}

std::uint64_t PutQueue::stream(std::string_view key, const Source& source, const Layout& layout) {
  const std::size_t frame = format::plan_frames(layout).frame_bytes;
  Piece piece{std::string(key), layout};
  std::uint64_t total = 0;
  for (;;) {
    if (streamed_.empty()) streamed_ = Buffer::allocate(limits::frame_bytes);
    std::size_t size = 0;
    for (std::size_t got = 1; got > 0 && size < frame; size += got) {
      got = source(streamed_.data() + size, frame - size);
      if (got > frame - size)
        fail(Errc::invalid, "the source of {} gave more than it was asked for", quote(key));
      check_stop(stop_);
    }
    total += size;
    if (size < frame) {
      copy_dense(std::move(piece), streamed_.span().first(size));
      return total;
    }
    charge(streamed_.size());
    piece.bytes = std::exchange(streamed_, {}).slice(0, size);
    add(std::exchange(piece, {}));
  }
}

Buffer PutQueue::room(std::size_t bytes) {
  check_stop(stop_);
  if (bytes >= least_uncopied_bytes) {
    charge(round_up(bytes, page_bytes));
    return Buffer::allocate(bytes);
  }
  if (spare_.size() < bytes) {
    charge(shared_bytes);
    spare_ = Buffer::allocate(shared_bytes);
  }
  return std::exchange(spare_, spare_.slice(bytes, spare_.size() - bytes)).slice(0, bytes);
}

void PutQueue::charge(std::size_t bytes) {
  if (!open_.memory || charged_ + bytes > batch_bytes_) {
    hand_over();
    open_.memory = memory_.take(batch_bytes_, account_, stop_);
  }
  charged_ += bytes;
}

void PutQueue::add(Piece piece) {
  open_bytes_ += piece.bytes.size();
  open_.pieces.push_back(std::move(piece));
  if (open_bytes_ >= batch_bytes_ || open_.pieces.size() >= batch_pieces) hand_over();
}

void PutQueue::hand_over() {
  Batch full = std::exchange(open_, {});
  spare_ = {};
  charged_ = open_bytes_ = 0;
  const std::lock_guard lock(mutex_);
  if (full.pieces.empty() || closed_) return;
  queue_.push_back(std::move(full));
  filled_.notify_one();
}

void PutQueue::close() {
  hand_over();
  const std::lock_guard lock(mutex_);
  closed_ = true;
  filled_.notify_one();
}

std::optional<PutQueue::Batch> PutQueue::take() {
  std::unique_lock lock(mutex_);
  filled_.wait(lock, stop_, [this] { return closed_ || !queue_.empty(); });
  check_stop(stop_);
  if (queue_.empty()) return std::nullopt;
  Batch batch = std::move(queue_.front());
  queue_.pop_front();
  return batch;
}

void PutQueue::discard() {
  const std::lock_guard lock(mutex_);
  closed_ = true;
  queue_.clear();
}

}  // namespace cairn::client
