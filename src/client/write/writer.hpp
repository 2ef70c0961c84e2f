// One rank's part in one version. Its own thread packs what is put, sends it, and learns the outcome.
#pragma once

#include "client/cells/spread_cells.hpp"
#include "client/context/context.hpp"
#include "client/context/host_turn.hpp"
#include "client/write/base_index.hpp"
#include "client/write/loans.hpp"
#include "client/write/put_queue.hpp"
#include "client/write/reuse.hpp"

namespace cairn::client {

class Writer {  // NOLINT(clang-analyzer-optin.performance.Padding): there are few.
 public:
  /// Returns once the rank is admitted.
  Writer(Context& context, commit::Report report, VersionId version, const Participant& me,
         const WriteOptions& options);
  /// Leaves without waiting for an outcome.
  ~Writer();

  static Writer& of(const Transaction& transaction) { return *transaction.writer_; }

  const std::string& run_name() const { return run_; }
  VersionId version() const { return version_; }
  TxnId txn() const { return txn_; }
  std::uint32_t rank() const { return me_.rank; }
  /// All its puts will have so many bytes.
  void announce(std::uint64_t bytes) { announced_ = bytes; }
  void put(std::string_view key, ByteView bytes, const Layout& layout, bool borrow);
  /// The next block of the rank's log, which is not empty. See Piece::bounds.
  void put_logged(std::string_view key, ByteView bytes, std::vector<std::uint32_t> bounds);
  void put_stream(std::string_view key, const PutQueue::Source& source, const Layout& layout);
  void put_cells(std::string_view key, const Point& count, const Source& cells, const Layout& layout);
  void put_box(std::string_view array, const Box& box, const Source& cells);
  DeviceCopy set_device(DeviceCopy copy);
  /// Null if there is none. Throws once commit has been called.
  BaseIndex* base();
  /// Leaves an entry of the base out of the index, if there is a base.
  void erase_entry(std::string index_key);
  void advance();
  /// Only the first call counts.
  void commit(bool in_background);
  bool committing() const { return committing_; }
  void request_abort(std::string_view reason);
  /// Asks for an abort, and returns the outcome, which is a success if the commit won.
  Status abort(std::string_view reason);

  bool ready(Millis limit) const;
  Status outcome() const;
  WriteStats stats() const;

  bool borrows() const { return borrows_; }
  /// The program's exit may free what it has lent. That is read no more, unless the program waits for it.
  void suspend_loans();
  void resume_loans() const { loans_.resume(); }
  /// Asks for an abort if it borrows, and returns once that memory is read no more.
  void end_loans();
  /// Whether a commit has been started whose failure, if it comes or came to that, nobody has asked for.
  bool unawaited() const;
  /// For when nobody can wait any more. Lets such a commit end, and tells standard error if it fails.
  void finish_unawaited();

  const OwningProcess owner;

 private:
  /// The same rank's other versions that are not yet sent.
  using Earlier = std::vector<std::shared_ptr<Writer>>;
  struct Turn {
    Earlier awaited;
    bool spools = false;
  };

  static Turn turn_of(Context& context, const std::string& run, const Participant& me);
  Writer(Turn turn, Context& context, commit::Report& report, VersionId version, const Participant& me,
         const WriteOptions& options);
  bool sent(Millis limit) const;
  void report_waits();

  void check_open() const;
  /// A block's pieces must reach the intake with nothing between them.
  void check_no_stream() const;
  /// Aborts and rethrows the exception being handled, or throws the outcome if the version has ended.
  [[noreturn]] void fail_put(std::string_view key);

  /// `name` is the key or the array.
  void add_cells(std::string_view name, Piece piece, const SpreadCells& cells, bool borrow = false);
  std::uint64_t stream(Piece piece, const PutQueue::Source& source);
  /// For a block that is borrowed, or may be reused.
  void add_digested(Piece piece, const SpreadCells& cells, bool borrow);
  PutQueue::Source source_of(const SpreadCells& cells) const;
  Uint128 digest_of(const Piece& start, const SpreadCells& cells);
  /// The commit has succeeded, or its outcome has been asked for.
  void note_settled() const;
  void count_put(std::uint64_t bytes);
  /// Before a put of that many bytes.
  void await_host_turn(std::uint64_t bytes);
  void end_host_turn();

  void run();
  void write(SegmentWriter& segments);
  void await_room(std::uint64_t wanted, const SegmentWriter& segments);
  /// Returns the `sent_at` for hand_in: Standing::moves as of the home that it has sent the keys to.
  std::optional<std::uint64_t> hand_in_early(const SortedKeys& keys, const commit::Receipt& receipt);
  void hand_in(const SortedKeys& keys, const commit::Receipt& receipt, std::optional<std::uint64_t> sent_at);
  Status conclude(Status trouble);
  /// Whether the committed version holds this process's blocks rather than another's for the same rank.
  Status check_authorship(const Standing& standing);

  Context& context_;
  const VersionId version_;
  const Participant me_;
  const WriteOptions options_;
  const std::string run_;
  const std::string name_;
  std::stop_source stop_;     ///< Ends the writing: a verdict, an abort or a failure.
  std::stop_source leaving_;  ///< Ends the wait for an outcome too.
  BlockDigest digest_{context_};
  mutable Loans loans_{context_, stop_.get_token()};
  std::optional<Home::Seat> seat_;
  std::shared_ptr<Gauge> gauge_;
  TxnId txn_ = TxnId::none;
  std::uint32_t nonce_ = 0;
  std::optional<std::uint64_t> drain_bytes_per_s_;  ///< See VersionEffort.
  bool streaming_ = false;
  const bool spools_;
  Clock::duration turn_wait_{0};
  PutQueue intake_;
  std::optional<BaseIndex> base_;
  std::optional<Erasures> erasures_;  ///< With a base. The thread reads them once the intake is closed.
  std::optional<Reuse> reuse_;
  DeviceCopy device_;
  std::atomic<std::uint64_t> announced_ = 0;
  std::atomic<std::uint64_t> put_bytes_ = 0;
  std::atomic<bool> committing_ = false;
  std::atomic<bool> in_background_;  ///< A guess, until commit is called.
  std::atomic<bool> borrows_ = false;
  mutable std::atomic<bool> awaited_ = false;
  mutable std::atomic<bool> unsettled_ = false;
  bool asked_host_turn_ = false;
  bool handed_in_ = false;
  std::atomic<bool> replaced_ = false;  ///< The version has committed with another process as this rank.
  std::uint64_t reported_ = 0;          ///< The room that the coordinator has been told of.

  mutable std::mutex mutex_;
  mutable std::condition_variable ended_;
  bool sent_ = false;
  std::optional<Status> abort_;
  std::optional<Status> outcome_;
  WriteStats stats_;
  std::optional<HostTurn> host_turn_;  ///< Until a segment is sealed.
  std::jthread thread_;
};

}  // namespace cairn::client
