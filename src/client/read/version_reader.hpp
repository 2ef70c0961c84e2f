// Reads one committed version by key.
#pragma once

#include "client/context/context.hpp"
#include "client/read/frame_reads.hpp"
#include "client/read/get_loop.hpp"

namespace cairn::client {

class VersionReader {
 public:
  /// With `restart`, whole segments are staged at the first touch. `ranks` open it together, and those on
  /// these cores are the `crowd`.
  VersionReader(std::shared_ptr<Context> context, const commit::Record& record, bool restart,
                std::uint32_t ranks = 1, std::shared_ptr<const HostCrowd> crowd = {});

  const VersionInfo& info() const { return info_; }
  std::optional<BlockInfo> stat(std::string_view key) const;
  /// Throws NotFound.
  std::uint64_t size_of(std::string_view key) const;
  /// Visits the keys above `after`, until `visit` returns false.
  void list(std::string_view prefix, std::string_view after,
            const std::function<bool(BlockInfo)>& visit) const;
  void read(std::span<const ReadRequest> requests);
  void read(std::span<const BlockRequest> requests);
  void stream(std::string_view key, std::uint64_t offset, std::optional<std::uint64_t> size,
              const FrameReads::Sink& sink);

  // For readers of its arrays and files.
  const std::shared_ptr<files::ChunkCache>& chunks() const { return context_->chunks; }
  const std::string& name() const { return name_; }
  const format::IndexReader& index() const {
    check_process();
    return index_;
  }
  /// Throws Invalid in a forked child.
  void check_process() const { context_->session.owner.check(); }
  /// `sharers` of them at once have the memory of one.
  FrameReads new_reads(FrameReads::Staging staging = FrameReads::Staging::if_large, unsigned sharers = 1);

 private:
  void note_small_read(bool of_cell);
  bool wanted_again(const format::FrameRef& frames, bool of_small_blocks) const;
  format::BlockEntry block(std::string_view key, format::IndexReader::Finger& finger) const;
  void check_range(std::string_view key, std::uint64_t block_size, std::uint64_t offset,
                   std::uint64_t size) const;
  /// Calls `visit(extent, offset in it, size, offset in the block)` for each part of a range.
  template <class Visit>
  void for_each_extent(std::string_view key, const format::BlockEntry& entry, std::uint64_t offset,
                       std::uint64_t size, const Visit& visit) const;
  /// Both return how many bytes the request wants.
  std::uint64_t plan(const ReadRequest& request, const format::BlockEntry& entry, FrameReads& reads) const;
  std::uint64_t plan(const BlockRequest& request, const format::BlockEntry& entry, FrameReads& reads) const;
  /// Goes on with the thread's loop.
  template <class Request>
  void read_one(const Request& request);
  void guess(GetLoop& loop, std::size_t count, std::uint64_t block_bytes);
  template <class Request>
  void read_all(std::span<const Request> requests);

  const std::shared_ptr<Context> context_;
  const VersionInfo info_;
  const std::string name_;
  const TxnId txn_;
  const bool restart_;
  std::atomic<std::int64_t> common_guesses_;  ///< How many more short reads are taken for common ones.
  std::atomic<bool> turns_stuck_ = false;     ///< Paused holders would otherwise delay every read.
  const std::shared_ptr<const HostCrowd> crowd_;
  SegmentReader segments_;
  const format::IndexReader index_;
  mutable ThreadLoops loops_;
  Speculation guessing_;
  ReadAhead ahead_;
  std::atomic<std::uint64_t> small_reads_ = 0;
};

}  // namespace cairn::client
