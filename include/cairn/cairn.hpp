// The Cairn client library. It installs no signal handler, never calls MPI, and never starts a commit
// in a destructor. Store, Run and Version are cheap to copy and safe to use from many threads.
#pragma once

#include <cairn/array.hpp>
#include <cairn/error.hpp>
#include <cairn/status.hpp>
#include <cairn/types.hpp>

#include <functional>
#include <memory>
#include <string_view>

namespace cairn {

namespace client {
class Context;
class RunHandle;
class VersionReader;
class Writer;
}  // namespace client
namespace files {
class NamedFiles;
}  // namespace files
namespace detail {
template <class T>
using IteratorKind = typename T::iterator_category;
template <class T>
using AdaptedRange = decltype(std::declval<T&>().base().begin(), std::declval<T&>().begin());
template <class T>
using Subrange = decltype(std::declval<T&>().advance(1).begin());
}  // namespace detail

struct StoreOptions {
  std::string config;  ///< The path of client.toml. If empty, $CAIRN_CONFIG.
  /// How long a call keeps trying while the store does not answer. Waiting for room or for other
  /// ranks does not count: WriteOptions bounds those.
  Millis timeout = std::chrono::seconds(60);
  /// For data on its way in or out, keys apart. What has been used is kept for the next version.
  /// More does not shorten a commit, but lets a rank's compressed data wait in memory for commit_async. It is
  /// small because every rank takes it from the application. Raise it if there is no `spool`.
  std::size_t memory_bytes = std::size_t{64} << 20;
  bool compress = true;
  /// Threads that share the compression and decompression of a large block: at most one for each 8 MiB of
  /// memory is used. On a busy host, four wrote text 1.4 times as fast as one, and numbers no faster. It is 1
  /// because a job's ranks already fill the cores. Raise it for a process that has cores to itself and data
  /// that compresses slowly. See journal/writer-cpu.md.
  unsigned threads = 1;
  /// Reads straight from an archive, with no cluster: s3://BUCKET/PREFIX, a directory, or a configuration
  /// file that has an [archive]. It shows only persisted versions, and whatever would write throws Refused.
  /// But if this user's `cairn job` runs on the archive, the Store is one of that job's buffer, and ends with
  /// it.
  std::string archive;
  /// How hard to compress. `best` codes the variables of a box of floats together, at about 200 MB/s a core,
  /// in frames that make a cell several times dearer to read. `automatic` does so only while the writer would
  /// otherwise wait for the nodes. See docs/formats/frames.md.
  enum class Effort : std::uint8_t { automatic, fast, best } effort = Effort::automatic;
  /// A folder on the host's own disk, where data waits for commit_async once the memory is full, or "off". If
  /// empty, $CAIRN_SPOOL or else client.toml's. It cuts the time lost to about an eighth. There is none by
  /// default, as only a site knows which disk is local and may be worn. See journal/spool.md.
  std::string spool;
  bool persisted_only = false;  ///< With `archive`: it does not look for a job's buffer.
};

/// One read of Version::get_blocks. A block that was put with no shape has one dimension.
struct BlockRequest {
  std::string key;
  Point shape;
  Target into;
  /// What must be the block's: the shape, only the size, or neither. With the last two, types are matched as
  /// for a ReadRequest.
  enum class Match : std::uint8_t { shape, size, part } match = Match::shape;
  std::uint64_t offset = 0;  ///< Where a part starts, in bytes. It must fall between two elements.
};

class GetQueue;

/// A committed version. Reads return exactly its bytes, from whichever tier has them.
class CAIRN_API Version {
 public:
  const VersionInfo& info() const;
  VersionId id() const { return info().version; }

  /// Empty only if the version surely has no such key.
  std::optional<BlockInfo> stat(std::string_view key) const;
  /// The same for many keys, whose pages of the index are fetched at once.
  std::vector<std::optional<BlockInfo>> stat_many(const std::vector<std::string>& keys) const;
  /// Visits the blocks whose keys start with `prefix`, in byte order, in bounded memory.
  void list(std::string_view prefix, const std::function<void(const BlockInfo&)>& visit) const;
  /// The first `most` of those whose keys are above `after`, for a caller that lists in steps.
  std::vector<BlockInfo> list_page(std::string_view prefix, std::string_view after, std::size_t most) const;

  /// Throws NotFound for a missing key, and Invalid for a range past the block's end. Into numbers, it also
  /// throws Invalid if the block has another type, as for a ReadRequest.
  void get(std::string_view key, std::uint64_t offset, Pointer<void> into, std::size_t size) const;
  std::vector<std::byte> get(std::string_view key) const;
  /// Fills `cell`, a number, a plain struct or the elements of a span, from the byte `offset`. Throws Invalid
  /// if its numbers are of another type than the block's.
  template <class T, class = std::enable_if_t<std::is_trivially_copyable_v<T> && !std::is_pointer_v<T>>>
  void get(std::string_view key, std::uint64_t offset, T& cell) const {
    constexpr bool surely_a_view = detail::has<detail::Elements, T> && detail::holds_addresses<T>();
    if constexpr (detail::has<detail::Elements, T>) {
      if (surely_a_view || detail::is_view(cell)) {
        if constexpr (!std::is_const_v<std::remove_reference_t<detail::Elements<T>>>) {
          if (detail::is_dense(cell)) return get(key, offset, cell.data(), cell.size() * sizeof *cell.data());
        }
        throw Invalid("the view for " + std::string(key) + " is read-only or has gaps; use get_blocks");
      }
    } else {
      static_assert(!detail::has<detail::Pointee, T> && !detail::has<detail::IteratorKind, T> &&
                        !detail::has<detail::AdaptedRange, T> && !detail::has<detail::Subrange, T>,
                    "this refers to other memory; pass its pointer and size");
    }
    if constexpr (!surely_a_view) get_many({{std::string(key), offset, &cell, sizeof cell, element_of<T>()}});
  }
  /// Does all reads at once, fetching each frame one time. Much faster than a loop in no order.
  void get_many(const std::vector<ReadRequest>& requests) const;
  /// The same for whole blocks, into memory with any strides. Throws Invalid unless each matches its
  /// request: by default in shape and type, of which bytes and u8 count as one.
  void get_blocks(const std::vector<BlockRequest>& requests) const;
  /// For a loop that wants the speed of get_many, in any order.
  GetQueue queue() const;
  /// Passes a range to `sink` in order, in bounded memory. No `size` means up to the block's end.
  void stream(std::string_view key, std::uint64_t offset, std::optional<std::uint64_t> size,
              const std::function<void(const void*, std::size_t)>& sink) const;

  /// A file that `cairn save` wrote is listed and read like a block whose key is its path. This gives the
  /// same version with the blocks that hold such files in their place.
  Version stored() const;
  /// The same version, whose reads reach the caller's memory only through `copy`, as do those of its arrays.
  /// With none, that memory is the host's. If a copy throws, so does the read.
  Version on_device(DeviceCopy copy) const;

  /// Throws NotFound if the version has no such array. Arrays and blocks do not share their names.
  Array array(std::string_view name) const;
  /// Visits the arrays whose names start with `prefix`, in byte order.
  void arrays(std::string_view prefix, const std::function<void(const ArrayInfo&)>& visit) const;

 private:
  friend class Run;
  friend class client::RunHandle;
  explicit Version(std::shared_ptr<client::VersionReader> reader);
  std::shared_ptr<client::VersionReader> reader_;
  std::shared_ptr<files::NamedFiles> files_;
  DeviceCopy device_;
};

/// Gets that are all done at once by `wait`. Only that touches their memory, or finds fault with them. One
/// thread at a time may use it. If it is dropped with gets that nobody waited for, standard error says so.
class CAIRN_API GetQueue {
 public:
  explicit GetQueue(Version version) : version_(std::move(version)) {}
  GetQueue(GetQueue&&) noexcept = default;
  ~GetQueue();

  /// As for Version::get, get_many and get_blocks.
  void get(std::string_view key, std::uint64_t offset, Pointer<void> into, std::size_t size);
  void get(ReadRequest request);
  void get_block(BlockRequest request);
  std::size_t size() const { return ranges_.size() + blocks_.size(); }
  /// Does the gets, and empties the queue. If it throws, they stay for another wait, unless a get starts a
  /// new list.
  void wait();
  /// Drops the gets.
  void clear();

 private:
  Version version_;
  std::vector<ReadRequest> ranges_;
  std::vector<BlockRequest> blocks_;
  bool tried_ = false;
};

/// A commit in progress. Dropping it cancels only a commit that borrows memory, and the end of the Store or
/// of the program waits for it. If it fails and nobody has called wait, standard error says so.
class CAIRN_API Commit {
 public:
  /// Returns when the version is committed, or throws Aborted, BufferFull or OutcomeUnknown.
  WriteStats wait() const;
  /// Waits too, but returns the error's message in place of throwing. Empty if the version is saved.
  std::optional<std::string> failure() const;
  /// Whether wait would now return or throw at once, after waiting up to `limit` for that.
  bool ready(Millis limit = Millis(0)) const;

 private:
  friend class Transaction;
  explicit Commit(std::shared_ptr<client::Writer> writer) : writer_(std::move(writer)) {}
  std::shared_ptr<client::Writer> writer_;
};

/// One rank's part of an open version. One thread at a time may use it, abort and stats apart.
/// Destroying it before a commit aborts the version. A key is 1 to 8,192 bytes, none of them zero; any
/// other makes a put throw Invalid.
class CAIRN_API Transaction {
 public:
  Transaction(Transaction&&) noexcept = default;
  Transaction& operator=(Transaction&& other) noexcept;
  ~Transaction();

  VersionId id() const;

  /// The memory is reusable on return. Blocks while memory and spool are full. A block of numbers gets
  /// their type, and the put throws Invalid if the layout states another.
  void put(std::string_view key, Pointer<const void> data, std::size_t size, const Layout& layout = {});
  /// Puts a contiguous container, such as a vector or string, with its element type. Throws Invalid for a
  /// view with gaps.
  template <class Values, class T = typename Values::value_type>
  void put(std::string_view key, const Values& values, std::vector<std::uint64_t> shape = {}) {
    static_assert(std::is_trivially_copyable_v<T>, "only plain data can be saved");
    static_assert(!detail::has<detail::Pointee, T>, "the elements refer to other memory");
    if constexpr (detail::has<detail::Elements, const T>) {
      if (values.size() > 0 && detail::is_view(*values.data()))
        throw Invalid("the elements for " + std::string(key) +
                      " are views of other memory; put each of them");
    }
    if (!detail::is_dense(values))
      throw Invalid("the view for " + std::string(key) +
                    " has gaps or runs backwards; put a copy, or use put_box");
    const Type type = sizeof(T) == 1 ? element_of<T>() : Type::bytes;  // The pointer tells a wider one.
    put(key, values.data(), values.size() * sizeof(T), Layout{type, std::move(shape)});
  }
  /// Takes only a digest, so it never waits for memory. The caller's must stay unchanged until the commit has
  /// ended or abort has returned. If it changes before it is read, or the program ends first, or drops this
  /// and its Commits, the version is aborted. `put` copies at once, because a program may reuse its memory.
  /// Borrow what lies still anyway, and is too large for `memory_bytes`. See journal/borrowed-memory.md.
  void put_borrowed(std::string_view key, Pointer<const void> data, std::size_t size,
                    const Layout& layout = {});
  /// Puts a block of any size. `source` fills up to `capacity` bytes and returns how many; 0 ends it. A put
  /// or a commit from inside it throws Invalid.
  void put_stream(std::string_view key,
                  const std::function<std::size_t(void* into, std::size_t capacity)>& source,
                  const Layout& layout = {});
  /// Puts a block whose elements have any strides. They are taken in C order, and must fit the layout.
  void put_cells(std::string_view key, const Point& count, const Source& cells, const Layout& layout = {});
  /// Puts one box of an array. The memory is reusable on return. Boxes that overlap abort the version, and
  /// so do boxes of one array that differ in type or dimensions. An empty box is ignored.
  void put_box(std::string_view array, const Box& box, const Source& cells);
  /// The memory of the puts that follow is reached only through `copy`, and is never borrowed. With none, it
  /// is the host's again. A copy that throws aborts the version. Returns the function that was set before.
  DeviceCopy set_device(DeviceCopy copy);

  /// Leaves out a block of the base. Several ranks may erase a key, and one may put it too. This and the next
  /// two throw NotFound if the base lacks what they name, and the version stays open. With no base they do
  /// nothing.
  void erase(std::string_view key);
  /// Leaves out the base's box that is exactly this one. To replace such a box, just put it.
  void erase_box(std::string_view array, const Box& box);
  /// Leaves out all the base's boxes of an array, as when the mesh has changed.
  void erase_array(std::string_view array);

  /// Counts as progress, for a rank that works for longer than the deadline without putting anything. Throws
  /// as a put would if the version has been aborted.
  void advance();

  /// Returns when every rank has finished and the version is saved.
  WriteStats commit() { return start_commit(false).wait(); }
  /// Returns at once, so the program is blocked only by its puts, if the memory or the spool holds its
  /// compressed data. Nothing is saved until the commit has ended. The rank's next begin waits until this
  /// version is sent. See docs/guides/background.md.
  Commit commit_async() { return start_commit(true); }
  /// For wrappers. If it is not `in_background`, the caller will wait, and its core is free to compress.
  Commit start_commit(bool in_background);
  /// Aborts the version for all ranks. Throws Refused if it has already committed.
  void abort(std::string_view reason = "aborted by the application");
  WriteStats stats() const;

 private:
  friend class Run;
  friend class client::Writer;
  explicit Transaction(std::shared_ptr<client::Writer> writer) : writer_(std::move(writer)) {}

  std::shared_ptr<client::Writer> writer_;
};

/// One simulation's series of versions. After begin or restart, the job counts as a live writer of the
/// run for as long as this object or a copy exists.
class CAIRN_API Run {
 public:
  const std::string& name() const;

  /// Claims the run and begins the job's next version, under an ID that the store gives to all its ranks.
  /// Several ranks must give the step, and those that differ never share a version. Throws Refused if another
  /// job has the run, or if the save may not continue its restart point: see History.
  Transaction begin_next(const Participant& me = {}, WriteOptions options = {}) const;
  /// The same under an ID of the caller's. Throws Refused if that is not above the newest, unfit or not.
  Transaction begin(VersionId version, const Participant& me = {}, const WriteOptions& options = {}) const;
  /// Claims the run and opens its restart point, the same for all ranks of the job. Empty only if there
  /// surely is no version. Several ranks wait for each other here, which aborts their unfinished versions.
  /// Throws Refused if some do not come within the Store's timeout, or if no version on the line is fit.
  std::optional<Version> restart(const Participant& me = {}) const;
  /// The same, but it claims and aborts nothing. Prunes spare the version while it is open.
  std::optional<Version> peek(const Participant& me = {}) const;

  /// Empty only if there surely is none.
  std::optional<VersionId> newest() const;
  /// The restart point. Throws Refused if there are versions and every one is unfit or abandoned.
  std::optional<VersionId> newest_fit() const;
  /// The newest fit version with that step that is not abandoned, as in `run.open(run.at_step(500))`. Throws
  /// NotFound if there is none.
  VersionId at_step(std::int64_t step) const;
  /// Throws NotFound unless the version is committed.
  Version open(VersionId version) const;
  /// The lowest committed version above `after` (any, if none is given). Empty if `limit` passed first.
  /// Throws Unavailable if the store could not be asked within `limit` (or a second, if that is longer),
  /// as can happen during a failover. A follower may simply call again.
  std::optional<VersionId> wait_next(std::optional<VersionId> after, Millis limit) const;
  /// Every ID's latest attempt, in ID order. Throws NotFound if the run was never written.
  std::vector<VersionInfo> versions() const;

  /// One cell in each committed version from `first` to `last` that is not abandoned, in ID order. Throws
  /// NotFound if there are such versions and none has the array.
  std::vector<Sample> history(std::string_view array, const Point& at, VersionId first = 0,
                              VersionId last = ~VersionId{0}) const;
  /// The same for many cells or regions at once, each of which is given in `order`. Throws Invalid if the
  /// array's type differs between those versions.
  Series history_many(std::string_view array, const std::vector<Box>& regions, VersionId first = 0,
                      VersionId last = ~VersionId{0}, Order order = Order::c) const;

  /// Whether a version of this many bytes, from all ranks together, would now have to wait for room.
  Advice advise(std::uint64_t bytes) const;

  /// How the job's attempt ended (its latest, if none is given); State::open or finished if it has not.
  /// Throws NotFound if the store never admitted it.
  VersionInfo outcome(VersionId version, const std::string& job,
                      std::optional<std::uint32_t> attempt = {}) const;
  /// Aborts an open version. Throws Refused if it has committed.
  void abort(VersionId version, std::string_view reason = "aborted on request") const;
  /// An unfit mark goes to all that inherits from the version too. Taking it off does not.
  void mark(VersionId version, const Marks& marks) const;

  /// Deletes the versions that the rule does not keep. They are gone on return, and the cluster then frees
  /// their bytes by itself. Throws Invalid if the rule keeps nothing.
  PruneReport prune(const Retention& rule, bool dry_run = false) const;
  /// Has the cluster prune the run by this rule from now on. An empty one ends that. Versions that an
  /// earlier rule kept are left to prune.
  void set_retention(const std::optional<Retention>& rule) const;
  std::optional<Retention> retention() const;
  /// Lets the run's versions commit faster than the archive takes them. With an empty rule, all are
  /// persisted.
  void set_drain_rule(const std::optional<DrainRule>& rule) const;
  std::optional<DrainRule> drain_rule() const;

  /// Whether the version is persisted, after waiting up to `limit` for that. If it already was, the archive
  /// is checked, for up to 2 s even if `limit` is less, and what it has lost is drained again. Throws Corrupt
  /// if that cannot be done. Unless `limit` is 0, no DrainRule skips the version from then on.
  bool persist(VersionId version, Millis limit = Millis::max()) const;
  /// The same, and the version goes ahead of the run's older ones, even after the call has returned.
  bool persist_first(VersionId version, Millis limit = Millis::max()) const;
  /// Throws Refused unless the version is persisted, and the archive still has all of it.
  void evict(VersionId version) const;
  /// Brings an evicted version back. Throws BufferFull if unpersisted data leaves it no room.
  void stage(VersionId version) const;
  /// Checks every checksum of the version in both tiers. Damage in the buffer is then repaired.
  VerifyReport verify(VersionId version) const;

 private:
  friend class Store;
  friend class client::RunHandle;
  explicit Run(std::shared_ptr<client::RunHandle> handle) : handle_(std::move(handle)) {}
  std::shared_ptr<client::RunHandle> handle_;
};

/// A client of one cluster. A process may hold many. In a forked child, it and all that was opened through
/// it throw Invalid, and destroying them does nothing.
class CAIRN_API Store {
 public:
  /// Reads the configuration. Connections are made when they are first needed.
  static Store connect(const StoreOptions& options = {});

  Run run(const std::string& name) const;
  std::vector<std::string> runs() const;
  /// Asks every node once. Nodes that do not answer within a second or two are shown as unreachable.
  ClusterStatus status(const StatusOptions& options = {}) const;
  /// Accepts a loss beyond what the buffer survives, and continues from what is left and the archive.
  RecoverReport recover() const;

 private:
  explicit Store(std::shared_ptr<client::Context> context) : context_(std::move(context)) {}
  std::shared_ptr<client::Context> context_;
};

}  // namespace cairn
