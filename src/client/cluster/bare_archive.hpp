// Stands in for a cluster, with nothing but its archive. It never writes.
#pragma once

#include <future>

#include "archive/log.hpp"
#include "base/threads.hpp"
#include "commit/ledger/archived_catalog.hpp"

namespace cairn::client {

/// Safe on many threads.
class BareArchive {
 public:
  /// Larger reads are better cut up: an archive serves many requests at once, but each of them slowly.
  static constexpr std::uint32_t longest_read_bytes = 1 * MiB;

  /// Makes no request. Throws Invalid for a bad URL or missing credentials.
  explicit BareArchive(const ArchiveConfig& config);
  ~BareArchive() { stopping_.request_stop(); }

  /// Answers as a cluster would that had been recovered from the log as it is now. Throws the answer's
  /// failure, and Refused for a query that needs a cluster.
  commit::Answer ask(const commit::Query& query, Millis timeout);
  /// Corrupt if the log has a gap that no cluster has mended, or may have lost its end.
  Status check_log(Millis timeout);
  /// Starts to read whole frames. The result is NotFound or Corrupt if the archive lacks them.
  std::future<Result<Buffer>> start(const format::FrameRef& range, Millis timeout);
  /// The same for any bytes, whose frames the caller must check.
  std::future<Result<Buffer>> start_unchecked(const format::FrameRef& range, Millis timeout);

 private:
  archive::Patience patience(Millis timeout) const;
  std::future<Result<Buffer>> in_background(std::function<Buffer()> read);
  void catch_up(bool prove_end, const archive::Patience& patience);
  void look_beyond_log(const archive::Patience& patience);

  const std::string url_;
  const std::unique_ptr<archive::Archive> archive_;
  std::stop_source stopping_;

  std::mutex mutex_;
  commit::Remains remains_;
  std::shared_ptr<const archive::NumberedEntry> last_taken_;
  Instant proved_end_;
  std::optional<std::uint64_t> looked_for_;         ///< Where the gap ended then, or 0 if there was none.
  std::optional<commit::ArchivedCatalog> catalog_;  ///< Empty while it is behind the remains.

  Pool fetches_{64};
};

}  // namespace cairn::client
