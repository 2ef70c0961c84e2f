#include "client/write/log_cutter.hpp"

#include "client/write/packer.hpp"

namespace cairn::client {
namespace {

constexpr const char* part_key = "part";

}  // namespace

LogCutter::LogCutter(std::size_t most_bytes) : most_bytes_(std::min(most_bytes, 32 * MiB)) {}
LogCutter::~LogCutter() = default;

Buffer LogCutter::Held::take(std::size_t bytes) {
  Buffer joined = Buffer::allocate(bytes);
  size -= bytes;
  for (std::size_t at = 0, part = 0; at < bytes; at += part) {
    Buffer& first = buffers.front();
    part = std::min(first.size(), bytes - at);
    std::copy_n(first.data(), part, joined.data() + at);
    first = first.slice(part, first.size() - part);
    if (first.empty()) buffers.pop_front();
  }
  return joined;
}

std::vector<Piece> LogCutter::add(const Piece& piece, bool seeks) {
  for (const std::uint32_t bound : piece.bounds) bounds_.push_back(size_ + bound);
  const bool passes = !seeks || piece.codec;
  if (passes) {
    look();
    pass_plain(true);
    const bool continues = std::exchange(in_plain_part_, true) && piece.key.empty();
    ready_.push_back({.key = continues ? "" : part_key,
                      .bytes = piece.bytes,
                      .codec = piece.codec,
                      .raw_bytes = piece.raw_bytes});
  }
  const std::uint64_t start = size_, end = start + piece.size();
  while (size_ < end) {
    if (!bounds_.empty() && bounds_.front() <= size_) {
      look();
      bounds_.pop_front();
      stretch_start_ = size_;
      continue;
    }
    if (open_.size == most_bytes_) look();
    const std::uint64_t next = std::min(end, bounds_.empty() ? end : bounds_.front());
    const std::size_t bytes = std::min<std::uint64_t>(next - size_, most_bytes_ - open_.size);
    if (!passes) open_.add(piece.bytes.slice(size_ - start, bytes));
    size_ += bytes;
  }
  return std::exchange(ready_, {});
}

std::vector<Piece> LogCutter::finish() {
  look();
  pass_plain(true);
  in_plain_part_ = false;  // The log may go on after other blocks.
  return std::exchange(ready_, {});
}

void LogCutter::look() {
  if (open_.size == 0) return;
  Buffer bytes = open_.take(open_.size);
  const std::uint64_t skipped = size_ - bytes.size() - stretch_start_;
  const bool repeats = skipped == 0 && last_variable_ && last_variable_->bytes == bytes.size();
  if (const auto found = repeats ? last_variable_ : format::codec::find_array(bytes, skipped)) {
    const auto& shape = found->layout.shape;
    last_variable_ = found->bytes == bytes.size() && shape.front() * shape.back() == 1 ? found : std::nullopt;
    plain_.add(bytes.slice(0, found->head));
    // A whole small part, such as a record's mark, leaves the arrays around it neighbours.
    if (plain_.size > 0 && plain_.size < own_frame_bytes)
      ready_.push_back({part_key, {}, plain_.take(plain_.size), true});
    pass_plain(true);
    ready_.push_back({part_key, found->layout, bytes.slice(found->head, found->bytes)});
    in_plain_part_ = false;
    bytes = Buffer::copy_of(ByteView(bytes).subspan(found->head + found->bytes));
  }
  plain_.add(std::move(bytes));
  pass_plain(false);
}

void LogCutter::pass_plain(bool all) {
  while (plain_.size >= (all ? 1 : limits::frame_bytes)) {
    ready_.push_back({std::exchange(in_plain_part_, true) ? "" : part_key,
                      {},
                      plain_.take(std::min(plain_.size, limits::frame_bytes))});
  }
}

}  // namespace cairn::client
