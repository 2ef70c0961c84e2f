// The sorted index entries of the finished writers that call this node home. They stay in memory up to a
// budget. The rest go to nameless files, which vanish with them or with the process.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "base/threads.hpp"
#include "node/common/peer_protocol.hpp"

namespace cairn::node {

/// Safe on many threads, but only one at a time may call put.
class KeySpool {
 public:
  KeySpool(std::filesystem::path folder, std::size_t memory_bytes)
      : folder_(std::move(folder)), memory_bytes_(memory_bytes) {}

  /// False if the writer has revised these keys since.
  bool put(protocol::PutKeys message);
  /// For a writer whose keys are one short chunk. It stays in memory.
  void keep(commit::PartyId writer, std::string chunk, bool revised);
  /// These two never wait for the disk.
  bool has_all(commit::PartyId writer) const;
  void forget(commit::PartyId writer);
  /// Whether its keys are on a disk that has since failed a read. They stay until it has sent them again.
  bool wants_again(commit::PartyId writer) const;

  /// These throw Unavailable if the entries are no longer all here, or a later series has begun.
  protocol::MergedKeys merge(const protocol::MergeKeys& request, const std::stop_token& stop,
                             std::vector<std::unique_ptr<format::Cursor>> neighbours = {});
  protocol::KeyPage fetch(const protocol::FetchKeys& request) const;
  /// Keeps a copy of other nodes' entries as a merged list.
  void copy(std::uint64_t list, const commit::Series& series, format::Cursor& entries,
            const std::stop_token& stop);
  /// Null if there is no such list.
  std::unique_ptr<format::Cursor> read(std::uint64_t list) const;
  /// Ends the merged lists of all other versions.
  void keep_merged(const std::function<bool(TxnId)>& wanted);

 private:
  class List;
  class ListCursor;
  using Lists = std::vector<std::shared_ptr<const List>>;
  struct Writer {
    std::shared_ptr<List> list;  ///< It does not change once it is whole.
    bool whole = false;
    bool revised = false;
    std::shared_ptr<List> again;  ///< Takes its place once it is whole.
  };
  struct Merged {
    commit::Series series;
    Lists lists;  ///< If they are several, each fetch merges its own part.
  };

  static std::unique_ptr<format::Cursor> entries_of(const Lists& lists, std::string_view from);

  std::shared_ptr<const List> list_of(format::Cursor& entries, const std::stop_token& stop,
                                      const auto& visit);
  void add_merged(std::uint64_t list, Merged merged);

  /// These need the lock.
  Lists lists_of(const protocol::MergeKeys& request) const;
  void drop_merged(const std::function<bool(const commit::Series&)>& ended);
  void discard(std::shared_ptr<const List> list);

  const std::filesystem::path folder_;
  const std::size_t memory_bytes_;
  std::atomic<std::size_t> used_bytes_ = 0;
  std::atomic<Instant> read_failed_{Instant::min()};  ///< When a read of a list last failed.
  mutable std::mutex mutex_;
  std::map<commit::PartyId, Writer> writers_;
  std::map<std::uint64_t, Merged> merged_;
  Pool closing_{1};
};

/// The entries of a page that was fetched for that range.
std::unique_ptr<format::Cursor> read_page(protocol::KeyPage page, std::string from, std::string to);

}  // namespace cairn::node
