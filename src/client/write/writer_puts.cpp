// What a Writer does in the program's thread to take a put or an erasure.
#include "base/interrupt.hpp"
#include "base/text.hpp"
#include "client/cells/expectation.hpp"
#include "client/context/at_exit.hpp"
#include "client/write/writer.hpp"
#include "commit/protocol/validate.hpp"
#include "format/array/box_key.hpp"

namespace cairn::client {
namespace {

class RaisedFlag {
 public:
  explicit RaisedFlag(bool& flag) : flag_(flag) { flag_ = true; }
  ~RaisedFlag() { flag_ = false; }
  RaisedFlag(const RaisedFlag&) = delete;
  RaisedFlag& operator=(const RaisedFlag&) = delete;

 private:
  bool& flag_;
};

}  // namespace

void Writer::check_open() const {
  if (committing_) fail(Errc::invalid, "nothing can be put into {} after commit was called", name_);
}

void Writer::check_no_stream() const {
  if (streaming_)
    fail(Errc::invalid, "a copy function or the source of a stream cannot put into {} or commit it", name_);
}

void Writer::fail_put(std::string_view key) {
  if (stop_.stop_requested()) raise(outcome());
  // Part of the block may be on its way, so the version cannot be whole.
  abort(fmt::format("rank {} could not put {}: {}", me_.rank, quote(key), current_failure().message));
  throw;
}

void Writer::put(std::string_view key, ByteView bytes, const Layout& layout, bool borrow) {
  check_open();
  check_no_stream();
  PutQueue::check(key, layout, bytes.size());
  if (device_ || (!bytes.empty() && (borrow || reuse_))) {
    return add_cells(key, {std::string(key), layout}, SpreadCells::flat(bytes.data(), bytes.size()),
                     borrow && !device_);
  }
  try {
    await_host_turn(bytes.size());
    intake_.copy(key, bytes, layout);
  } catch (...) {
    fail_put(key);
  }
  count_put(bytes.size());
}

void Writer::put_logged(std::string_view key, ByteView bytes, std::vector<std::uint32_t> bounds) {
  check_open();
  try {
    await_host_turn(bytes.size());
    intake_.copy_logged(key, bytes, std::move(bounds));
  } catch (...) {
    fail_put(key);
  }
  count_put(bytes.size());
}

void Writer::put_box(std::string_view array, const Box& box, const Source& cells) {
  check_open();
  check_no_stream();
  commit::check_array_name(array);
  const auto spread = SpreadCells::of_box(box, cells);
  if (spread.region.empty()) return;
  add_cells(array,
            {.key = format::box_key(array, spread.region),
             .layout = format::box_layout(spread.region, memory_type(cells.data, cells.type), spread.order),
             .box = true},
            spread);
}

void Writer::put_cells(std::string_view key, const Point& count, const Source& cells, const Layout& layout) {
  check_open();
  check_no_stream();
  const auto spread = SpreadCells::of_block(count, cells);
  if (spread.region.empty()) return put(key, {}, layout, false);
  PutQueue::check(key, layout, spread.bytes());
  add_cells(key, {std::string(key), layout}, spread);
}

void Writer::add_cells(std::string_view name, Piece piece, const SpreadCells& cells, bool borrow) {
  try {
    await_host_turn(cells.bytes());
    if ((borrow || reuse_) && !cells.region.empty()) {
      add_digested(std::move(piece), cells, borrow);
    } else if (device_) {
      return void(stream(std::move(piece), cells.source(device_)));
    } else {
      intake_.copy_cells(std::move(piece), cells.map());
    }
  } catch (...) {
    fail_put(name);
  }
  count_put(cells.bytes());
}

void Writer::add_digested(Piece piece, const SpreadCells& cells, bool borrow) {
  const RaisedFlag streaming(streaming_);
  if (borrow && !borrows_.exchange(true)) suspend_loans_at_exit();
  if (borrow || (reuse_ && reuse_->has_lender())) {
    const Uint128 digest = digest_of(piece, cells);
    if (reuse_ && reuse_->refers_to(piece, digest)) {
      const std::lock_guard lock(mutex_);
      stats_.reused_bytes += cells.bytes();
      return;
    }
    if (borrow) {
      if (reuse_) reuse_->note_put(digest);
      return intake_.borrow(std::move(piece), {cells.data, cells.bytes()}, digest);
    }
  }
  // The program's memory may have changed since, so later versions go by the digest of the copy.
  KeyedDigest& copied = digest_.start(piece);
  intake_.stream(std::move(piece), [&, source = source_of(cells)](void* into, std::size_t capacity) {
    const std::size_t got = source(into, capacity);
    copied.add({static_cast<const std::byte*>(into), got});
    ++gauge_->progress;
    return got;
  });
  reuse_.value().note_put(copied.finish());
}

PutQueue::Source Writer::source_of(const SpreadCells& cells) const {
  if (device_) return cells.source(device_);
  return [map = cells.map(), done = std::uint64_t{0}](void* into, std::size_t capacity) mutable {
    const std::size_t size = std::min<std::uint64_t>(capacity, map.end() - done);
    if (size > 0) map.gather(std::exchange(done, done + size), {static_cast<std::byte*>(into), size});
    return size;
  };
}

Uint128 Writer::digest_of(const Piece& start, const SpreadCells& cells) {
  const bool in_place = !device_ && cells.map().dense();
  const PutQueue::Source source = in_place ? nullptr : source_of(cells);
  const Buffer part = in_place ? Buffer() : Buffer::allocate(limits::frame_bytes);
  KeyedDigest& digest = digest_.start(start);
  for (std::size_t done = 0, size = 0, total = cells.bytes(); done < total; done += size) {
    check_stop(stop_.get_token());
    ++gauge_->progress;
    size = in_place ? std::min<std::size_t>(limits::frame_bytes, total - done)
                    : source(part.data(), part.size());
    digest.add({in_place ? cells.data + done : part.data(), size});
  }
  return digest.finish();
}

DeviceCopy Writer::set_device(DeviceCopy copy) {
  check_no_stream();
  return std::exchange(device_, std::move(copy));
}

// Puts that compress by themselves are judged by how soon they return, and take no turn.
void Writer::await_host_turn(std::uint64_t bytes) {
  if (spools_ || asked_host_turn_ || put_bytes_ + bytes < limits::frame_bytes) return;
  asked_host_turn_ = true;
  if (me_.ranks <= HostTurn::at_once(HostTurn::Work::packing)) return;
  HostTurn turn(context_.session.network, HostTurn::Work::packing, txn_, [this] {
    check_stop(stop_.get_token());
    check_interrupt();
    ++gauge_->progress;
  });
  const std::lock_guard lock(mutex_);
  if (stop_.stop_requested()) return;
  turn.end_when_idle(context_.session.network, thread_);
  host_turn_ = std::move(turn);
}

void Writer::end_host_turn() {
  const std::lock_guard lock(mutex_);
  host_turn_.reset();
}

void Writer::count_put(std::uint64_t bytes) {
  ++gauge_->progress;
  // Only one thread puts, and a locked addition would take a fifth of a small put.
  put_bytes_.store(put_bytes_.load(std::memory_order_relaxed) + bytes, std::memory_order_relaxed);
}

void Writer::put_stream(std::string_view key, const PutQueue::Source& source, const Layout& layout) {
  check_open();
  check_no_stream();
  PutQueue::check(key, layout, std::nullopt);
  const auto checked = [&](void* into, std::size_t capacity) {
    const std::size_t got = source(into, capacity);
    if (got > capacity) fail(Errc::invalid, "the source of {} gave more than it was asked for", quote(key));
    return got;
  };
  try {
    PutQueue::check(key, layout, stream({std::string(key), layout}, checked));
  } catch (...) {
    fail_put(key);
  }
}

std::uint64_t Writer::stream(Piece piece, const PutQueue::Source& source) {
  const RaisedFlag streaming(streaming_);
  return intake_.stream(std::move(piece), [&](void* into, std::size_t capacity) {
    const std::size_t got = source(into, capacity);
    count_put(got);
    return got;
  });
}

BaseIndex* Writer::base() {
  check_open();
  return base_ ? &*base_ : nullptr;
}

void Writer::erase_entry(std::string index_key) {
  check_open();
  if (erasures_) erasures_->insert(std::move(index_key));
  ++gauge_->progress;
}

void Writer::advance() {
  check_open();
  if (stop_.stop_requested()) raise(outcome());
  ++gauge_->progress;
}

}  // namespace cairn::client
