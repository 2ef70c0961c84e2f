#include "client/write/loans.hpp"

#include "base/text.hpp"

namespace cairn::client {
namespace {

// An exit handler may be waiting for a later version, which this one holds up.
constexpr Millis longest_suspension = 20s;

}  // namespace

void Loans::pass_on(std::span<Piece> pieces, const std::function<void(std::span<Piece>)>& take) {
  if (std::ranges::none_of(pieces, [](const Piece& piece) { return piece.lent.has_value(); }))
    return take(pieces);
  std::vector<Piece> own;
  std::size_t held = 0;
  for (Piece& piece : pieces) {
    const std::optional<Uint128> as_put = std::exchange(piece.lent, {});
    if (!as_put) {
      own.push_back(std::move(piece));
      continue;
    }
    const std::string key = piece.key;
    const std::size_t frame = format::plan_frames(piece.layout).frame_bytes;
    KeyedDigest& digest = digest_.start(piece);
    piece.whole = piece.bytes.size() <= frame;
    for (ByteView rest = piece.bytes; !rest.empty();) {
      piece.bytes = copy_of(rest.first(std::min(frame, rest.size())));
      digest.add(piece.bytes);
      rest = rest.subspan(piece.bytes.size());
      held += round_up(piece.bytes.size(), page_bytes);
      own.push_back(std::exchange(piece, {}));
      if (held < batch_bytes_) continue;
      take(own);
      own.clear();
      held = 0;
    }
    if (digest.finish() != *as_put)
      fail(Errc::invalid, "borrowed memory was changed before the commit had ended: that of {}", quote(key));
  }
  take(own);
}

Buffer Loans::copy_of(ByteView lent) {
  std::unique_lock lock(reading_);
  const bool readable = resumed_.wait_for(lock, stop_, longest_suspension, [this] { return !suspended_; });
  check_stop(stop_);
  if (!readable)
    fail(Errc::aborted, "its program began to exit while the commit was reading borrowed memory");
  return Buffer::copy_of(lent);
}

void Loans::suspend() {
  suspended_ = true;
  const std::lock_guard last_read_has_ended(reading_);
}

void Loans::resume() {
  if (!suspended_.exchange(false)) return;
  const std::lock_guard lock(reading_);
  resumed_.notify_all();
}

}  // namespace cairn::client
