// Slow, durable storage of immutable objects: S3, or a directory on a parallel file system.
#pragma once

#include <cairn/error.hpp>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "archive/content.hpp"
#include "base/buffer.hpp"
#include "base/config.hpp"
#include "base/limits.hpp"
#include "base/result.hpp"

namespace cairn::archive {

/// So many bytes of an upload may lie in the sockets' buffers, where their progress cannot be seen.
constexpr std::uint64_t unseen_bytes = 256 * KiB;
/// So many bytes of an answer may be only an error's text, which is no progress.
constexpr std::uint64_t longest_error_bytes = 4 * KiB;

/// For a request that no user has given a time limit.
constexpr Millis usual_patience = 20s;

/// Bounds one operation, its retries included.
struct Patience {
  Millis without_progress = usual_patience;  ///< A slow transfer that keeps moving is never cut.
  std::stop_token stop;
  std::function<void(std::uint64_t bytes)>
      on_progress;  ///< Is told whenever a try gets further than any before.
  std::function<void()> on_failed_try;
  bool of_task = false;
};

/// For all of the cluster's own work, which another node can take over. Failures are retried for only half of
/// the time, and a write that gets no answer is tried once more, for three times as long.
inline Patience task_patience(std::stop_token stop, std::function<void(std::uint64_t)> on_progress = {}) {
  return {.stop = std::move(stop), .on_progress = std::move(on_progress), .of_task = true};
}

/// Some bytes of an object, and where they are to go.
struct Range {
  std::uint64_t offset = 0;
  std::size_t length = 0;
  /// Gives `length` bytes, the same at every call. It is not called before the archive has begun to answer,
  /// so a request needs no memory while it waits. It may block.
  std::function<ByteSpan()> memory;
  std::function<void()> filled = [] {};  ///< Its memory is not used after this call.
};

struct Counters {
  std::atomic<std::uint64_t> bytes_read = 0;
  std::atomic<std::uint64_t> bytes_written = 0;
  std::atomic<std::uint64_t> reads = 0;
  /// By put, as they go. It falls again by the bytes of a try that fails.
  std::atomic<std::uint64_t> bytes_sent = 0;
  std::atomic<Millis> round_trip{0ms};  ///< Of the request that confirmed the last upload.
};

/// All methods block, and are safe on many threads. A write that has failed may still land. They retry what
/// may pass, then throw Unavailable, or Refused for bad credentials or a missing bucket or directory. Absence
/// is reported only when the archive itself said that this object is not there. Names are made of [a-z0-9._-]
/// and slashes.
///
/// A directory is an archive only while it holds some of a log (see initialise_log). Without that it may be
/// an empty mount point, so everything but creating the first entry throws Refused.
class Archive {
 public:
  virtual ~Archive() = default;

  /// Stores the content, all or nothing, and returns when the object is surely whole and durable.
  /// Only a head (see incarnations.hpp), a counter or a copy of a record is ever given other bytes than
  /// before. Throws Corrupt if it may have left other bytes of the same size. The time that the content takes
  /// to come does not count against the patience.
  virtual void put_stream(const std::string& name, const Content& content, const Patience& patience) = 0;
  void put(const std::string& name, const std::vector<Buffer>& parts, const Patience& patience) {
    put_stream(name, content_of(parts), patience);
  }
  /// The same for a small object that is rewritten without end. Returns false if the archive keeps what it
  /// held before, as a bucket with versioning does unless these keys may delete a version.
  virtual bool replace(const std::string& name, const std::string& bytes, const Patience& patience);
  /// Whether the object is there and durable, and was checked as it came. False does not prove that it is
  /// absent.
  virtual bool surely_holds(const std::string& name, std::uint64_t size, const Patience& patience);
  /// Makes the objects durable that have been seen in the folder, whatever became of their writers.
  virtual void sync(const std::string& /*folder*/, const Patience& /*patience*/) {}
  /// If it is known that every user can read the archive, says so, and how to end that.
  virtual std::string exposure(const Patience& /*patience*/) { return {}; }
  /// Throws Refused if the server lets `create` replace an object, or answers a range with other bytes, or
  /// if a directory may not be written. A server that has passed is not asked again.
  virtual void check_server(const Patience& /*patience*/) {}
  /// Stores a small object unless the name exists. Returns what the name then holds, read back. It calls
  /// check_server first.
  virtual std::string create(const std::string& name, const std::string& bytes, const Patience& patience) = 0;
  /// The same for a name that `get` has just found absent, which may save a request.
  virtual std::string create_absent(const std::string& name, const std::string& bytes,
                                    const Patience& patience) {
    return create(name, bytes, patience);
  }

  virtual std::optional<std::string> get(const std::string& name, const Patience& patience) = 0;
  /// Exactly that range. Returns false if the object is absent, and throws Corrupt if it is too short.
  bool read_range(const std::string& name, const Range& range, const Patience& patience) {
    return read_ranges(name, {&range, 1}, patience);
  }
  /// The same in one request, for ranges that each start where the one before ends. They are filled in order.
  /// Of several, none may be empty.
  virtual bool read_ranges(const std::string& name, std::span<const Range> ranges,
                           const Patience& patience) = 0;
  std::optional<Buffer> get_range(const std::string& name, std::uint64_t offset, std::size_t length,
                                  const Patience& patience);
  virtual std::optional<std::uint64_t> size_of(const std::string& name, const Patience& patience) = 0;
  /// Names in order. A listing may omit objects, so it never proves absence.
  virtual std::vector<std::string> list(const std::string& prefix, const Patience& patience) = 0;
  /// The same for the names above `after`. A back end that can skip the others overrides it.
  virtual std::vector<std::string> list_after(const std::string& prefix, const std::string& after,
                                              const Patience& patience);
  /// The sizes of the objects under a prefix, where that costs less than asking for each. It may omit any.
  virtual std::map<std::string, std::uint64_t> list_sizes(const std::string& /*prefix*/,
                                                          const Patience& /*patience*/) {
    return {};
  }
  /// The folders just below `folder`, in order, at a cost that does not grow with what they hold. All end in
  /// a slash. This too may omit some.
  virtual std::vector<std::string> list_folders(const std::string& folder, const Patience& patience) = 0;
  /// Takes up to 1,000 names. Removing what is not there succeeds.
  virtual void remove_all(const std::vector<std::string>& names, const Patience& patience) = 0;
  void remove(const std::string& name, const Patience& patience) { remove_all({name}, patience); }

  Counters counters;
  /// Is told of each failed try to read a range, unless its patience is. Set it before the first.
  std::function<void(const std::string& name, std::uint64_t offset)> on_failed_read;

 protected:
  /// For read_ranges, which keeps in `left` the ranges that it has not filled.
  Patience telling_failures(const std::string& name, const std::span<const Range>& left,
                            Patience patience) const;
};

constexpr std::string_view cold_storage_words = "the object has been moved to cold storage";
/// Whether a read was refused for that reason, which shows that the object is there.
inline bool in_cold_storage(const Status& status) {
  return status.code == Errc::refused && status.message.find(cold_storage_words) != std::string::npos;
}

/// Makes no request. Throws Invalid for a bad URL or missing credentials.
std::unique_ptr<Archive> open(const ArchiveConfig& config);

}  // namespace cairn::archive
