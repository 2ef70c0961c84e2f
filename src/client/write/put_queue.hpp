// The queue between an application's puts and the thread that packs them.
#pragma once

#include "client/cells/cell_map.hpp"
#include "client/write/packer.hpp"

namespace cairn::client {

/// One thread puts and another takes. Putting throws Invalid for bad arguments, before it has queued
/// anything, and Unavailable once a stop is requested.
class PutQueue {
 public:
  struct Batch {
    MemoryPool::Piece memory;
    std::vector<Piece> pieces;
  };
  using Source = std::function<std::size_t(void* into, std::size_t capacity)>;

  PutQueue(Context& context, std::stop_token stop);

  /// Throws Invalid unless a block of that size, if it is known, may have that key and layout.
  static void check(std::string_view key, const Layout& layout, std::optional<std::uint64_t> size);

  void copy(std::string_view key, ByteView bytes, const Layout& layout);
  /// `cells` is the whole box.
  void copy_box(std::string index_key, const CellMap& cells, Layout layout);
  void borrow(std::string_view key, ByteView bytes, const Layout& layout);
  /// Returns the block's size.
  std::uint64_t stream(std::string_view key, const Source& source, const Layout& layout);
  /// No more will be put.
  void close();

  /// Empty when it is closed and nothing is left.
  std::optional<Batch> take();
  /// Frees what is queued.
  void discard();

 private:
  /// Adds a block that starts with `piece`. `fill(offset, into)` copies a part of its `total` bytes.
  template <class Fill>
  void add_copy(Piece piece, std::size_t total, const Fill& fill);
  void copy_dense(Piece piece, ByteView bytes);
  /// Memory for a piece of up to a frame.
  Buffer room(std::size_t bytes);
  /// Counts that much memory as the open batch's, or as a new one's.
  void charge(std::size_t bytes);
  void add(Piece piece);
  void hand_over();

  MemoryPool& memory_;
  const std::size_t batch_bytes_;
  const MemoryPool::Account account_ = MemoryPool::open_account();
  const std::stop_token stop_;

  Buffer streamed_;  ///< For a source to fill. Only a full one is handed on.
  Batch open_;
  Buffer spare_;  ///< What is left of the buffer that the batch's small pieces share.
  std::size_t charged_ = 0;
  std::size_t open_bytes_ = 0;  ///< Borrowed ones too.

  std::mutex mutex_;
  std::condition_variable_any filled_;
  std::deque<Batch> queue_;
  bool closed_ = false;
};

}  // namespace cairn::client
