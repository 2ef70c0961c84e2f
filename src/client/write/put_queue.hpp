// The queue between an application's puts and the thread that packs them.
#pragma once

#include "client/cells/cell_map.hpp"
#include "client/write/spool.hpp"

namespace cairn::client {

/// One thread puts and another takes. Putting throws Invalid for bad arguments, before it has queued
/// anything, and Unavailable once a stop is requested.
class PutQueue {
 public:
  using Batch = Spool::Batch;
  using Source = std::function<std::size_t(void* into, std::size_t capacity)>;

  /// If it `spools`, a put compresses from the caller's memory, and what waits may go to the host's disk.
  /// Otherwise a put only copies, which is sooner done, and leaves the choice of a codec to the packer.
  PutQueue(Context& context, bool spools, std::stop_token stop);

  /// Throws Invalid unless a block of that size, if it is known, may have that key and layout.
  static void check(std::string_view key, const Layout& layout, std::optional<std::uint64_t> size);

  void copy(std::string_view key, ByteView bytes, const Layout& layout);
  void copy_logged(std::string_view key, ByteView bytes, std::vector<std::uint32_t> bounds);
  /// `piece` starts a block or box, and `cells` is all of that.
  void copy_cells(Piece piece, const CellMap& cells);
  /// `piece` starts a block, and `bytes` is all of that.
  void borrow(Piece piece, ByteView bytes, const Uint128& digest);
  /// Returns the block's size.
  std::uint64_t stream(Piece piece, const Source& source);
  /// No more will be put.
  void close();

  /// Empty when it is closed and nothing is left.
  std::optional<Batch> take() { return spool_.take(stop_); }
  /// Frees what is queued.
  void discard() { spool_.discard(); }
  std::uint64_t spilled_bytes() const { return spool_.spilled_bytes(); }

  /// For how long puts have waited for memory, by the reason that nothing made more. For the putting thread.
  const std::map<std::string, Clock::duration>& waits() const { return waits_; }

 private:
  /// Adds a block that starts with `piece`. `fill(offset, into)` copies a part of its `total` bytes.
  template <class Fill>
  void add_copy(Piece piece, std::size_t total, const Fill& fill);
  /// The place for a whole block of less than `own_frame_bytes`.
  ByteSpan room_to_share(std::string_view key, const Layout& layout, bool box, std::size_t bytes);
  void add_shared();
  void copy_dense(Piece piece, ByteView bytes);
  /// Adds the block's next frames, compressed.
  void pack(Piece& piece, ByteView raw, bool whole);
  /// Memory for a piece of up to a frame.
  Buffer room(std::size_t bytes);
  /// Counts that much memory as the open batch's, or as a new one's.
  void charge(std::size_t bytes);
  void add(Piece&& piece);
  void hand_over();

  Context& context_;
  const bool packs_;
  MemoryPool& memory_;
  const std::size_t batch_bytes_;
  const MemoryPool::Account account_ = MemoryPool::open_account();
  const std::stop_token stop_;

  Buffer streamed_;  ///< For a source to fill. Only a full one is handed on.
  Batch open_;
  SmallBlocks small_;
  Buffer shared_;  ///< By the batch's small pieces.
  std::size_t shared_used_ = 0;
  std::size_t charged_ = 0;
  std::size_t open_bytes_ = 0;  ///< Borrowed ones too.

  std::vector<format::FrameEncoder> encoders_;  ///< One for each member of the crew.
  Buffer scratch_;
  format::FramePlan plan_;
  std::size_t block_frames_ = 0;
  bool last_shrank_ = false;
  bool links_limit_ = false;  ///< Puts have had to wait for them, so the caller's core is idle anyway.

  std::map<std::string, Clock::duration> waits_;
  Spool spool_;
};

/// A compressed piece as it was put.
Piece unpacked(Piece piece);

}  // namespace cairn::client
