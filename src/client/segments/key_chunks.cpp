#include "client/segments/key_chunks.hpp"

namespace cairn::client {
namespace {

constexpr std::size_t least_compressed_bytes = 2 * KiB;
constexpr std::uint32_t seed = 0;

ByteSpan room_in(std::string& text) { return std::as_writable_bytes(std::span(text)); }

}  // namespace

void ChunkWriter::add(std::string_view key, std::string_view value) {
  if (run_.bytes() == 0) first_key_ = key;
  run_.add(key, value);
  ++entries_;
  if (run_.bytes() >= key_chunk_bytes) finish();
}

void ChunkWriter::finish() {
  raw_bytes_ += run_.full_bytes();
  const std::string run = run_.finish();
  if (run.empty()) return;
  frame_.resize(run.size() + format::frame_overhead_bytes);
  const auto effort = run.size() < least_compressed_bytes ? format::Effort::none : format::Effort::best;
  sink_({first_key_,
         frame_.substr(0, encoder_.encode(bytes_of(run), {.gridless = true}, effort, seed, room_in(frame_))),
         std::exchange(entries_, 0)});
}

std::unique_ptr<format::Cursor> read_chunk(std::string_view run) {
  std::string raw(format::check_frame(bytes_of(run), seed).raw, '\0');
  format::decode_frame(bytes_of(run), room_in(raw));
  return format::read_run(std::move(raw));
}

}  // namespace cairn::client
