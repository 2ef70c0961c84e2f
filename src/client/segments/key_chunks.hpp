// A sorted list of index entries, cut into compressed chunks that can be sent, stored and read one by one.
#pragma once

#include "client/cluster/protocol.hpp"
#include "format/frame.hpp"
#include "format/sorted_run.hpp"

namespace cairn::client {

/// A home has one chunk of each writer open while it merges, and reads a whole one to find a key.
constexpr std::size_t key_chunk_bytes = 16 * KiB;

class ChunkWriter {
 public:
  explicit ChunkWriter(std::function<void(protocol::KeyChunk)> sink) : sink_(std::move(sink)) {}

  /// Takes keys in order. Equal keys are kept, and may end up in different chunks.
  void add(std::string_view key, std::string_view value);
  /// Passes on what is left.
  void finish();
  /// Of the chunks so far, before compression. See RunBuilder::full_bytes.
  std::uint64_t raw_bytes() const { return raw_bytes_; }

 private:
  std::function<void(protocol::KeyChunk)> sink_;
  format::FrameEncoder encoder_;
  format::RunBuilder run_;
  std::string first_key_;
  std::string frame_;
  std::uint32_t entries_ = 0;
  std::uint64_t raw_bytes_ = 0;
};

/// The entries of a chunk's `run`. Throws Corrupt.
std::unique_ptr<format::Cursor> read_chunk(std::string_view run);

}  // namespace cairn::client
