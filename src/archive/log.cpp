#include "archive/log.hpp"

#include <charconv>
#include <future>

#include "archive/log_format.hpp"
#include "archive/log_volume.hpp"
#include "archive/names.hpp"
#include "base/interrupt.hpp"
#include "base/result.hpp"
#include "base/threads.hpp"

namespace cairn::archive {
namespace {

constexpr const char* reservation_prefix = "incarnations/";
// A scan starts small, because most find nothing new.
constexpr std::size_t first_batch = 4;
constexpr std::size_t largest_batch = 64;
// A stretch of large entries gains little from being one object, and would fill a reader's memory.
constexpr std::size_t largest_volume_bytes = 2 * MiB;

/// Fetches objects side by side.
class Batch {
 public:
  Batch(Archive& archive, std::size_t count, const std::function<std::string(std::size_t)>& name,
        const Patience& patience)
      : relay_(patience.stop, [this] { stopping_.request_stop(); }) {
    const Patience own{patience.without_progress, stopping_.get_token()};
    for (std::size_t i = 0; i < count; ++i) {
      const auto task = std::make_shared<std::packaged_task<std::optional<std::string>()>>(
          [&archive, own, object = name(i)] { return archive.get(object, own); });
      objects.push_back(task->get_future());
      pool_.run([task] { (*task)(); });
    }
  }
  /// After a success the other requests are left to end, so that their connections can be used again.
  ~Batch() {
    if (std::uncaught_exceptions() > 0) stopping_.request_stop();
  }

  std::vector<std::future<std::optional<std::string>>> objects;

 private:
  std::stop_source stopping_;
  std::stop_callback<std::function<void()>> relay_;
  Pool pool_{largest_batch};
};

Batch fetch(Archive& archive, std::uint64_t position, std::size_t count, const Patience& patience) {
  return {archive, count, [&](std::size_t i) { return log_name(position + i); }, patience};
}

/// Whether there is an entry beyond `position`. A listing may omit some, so the next few are asked for too.
bool log_goes_past(Archive& archive, std::uint64_t position, const Patience& patience) {
  Batch next = fetch(archive, position + 1, first_batch, patience);
  for (auto& later : next.objects) {
    if (await(later)) return true;
  }
  return std::ranges::any_of(
      archive.list_after(log_prefix, log_name(position), patience), [&](const std::string& name) {
        const std::string_view digits = std::string_view(name).substr(std::string_view(log_prefix).size());
        return name.size() == log_name(0).size() &&
               digits.find_first_not_of("0123456789") == std::string_view::npos;
      });
}

[[noreturn]] void fail_for_gap(std::uint64_t position) {
  fail(Errc::corrupt, "the archive's log has a gap at {}; restore that object from a copy",
       log_name(position));
}

/// Whether the log surely ends before `position`, given that it had no entry there a moment ago.
bool log_ends_at(Archive& archive, std::uint64_t position, const Patience& patience) {
  if (!log_goes_past(archive, position, patience)) return true;
  // A writer may have appended both meanwhile.
  if (!archive.size_of(log_name(position), patience)) fail_for_gap(position);
  return false;
}

bool log_has_one_entry(Archive& archive, const Patience& patience) {
  return !read_log(archive, 1, patience) && log_ends_at(archive, 1, patience);
}

std::string reservation_name(Incarnation incarnation) {
  return fmt::format("{}{:010}", reservation_prefix, incarnation);
}

using Visit = std::function<void(const LogEntry&)>;

/// Visits up to `count` entries, stopping at one that is absent. Returns the next position.
std::uint64_t visit_entries(Archive& archive, std::uint64_t position, std::size_t count,
                            const Patience& patience, const Visit& visit) {
  Batch batch = fetch(archive, position, count, patience);
  for (auto& fetched : batch.objects) {
    const auto bytes = await(fetched);
    if (!bytes) break;
    visit(decode_log_entry(position++, *bytes));
  }
  return position;
}

/// The same for all volumes from `position` to the first that is absent or damaged.
std::uint64_t visit_volumes(Archive& archive, std::uint64_t position, const Patience& patience,
                            const Visit& visit) {
  for (std::size_t count = 1;; count = std::min(8 * count, largest_batch)) {
    Batch batch(
        archive, count, [&](std::size_t i) { return volume_name(position + i * volume_entries); }, patience);
    for (auto& fetched : batch.objects) {
      const auto bytes = await(fetched);
      if (!bytes) return position;
      auto entries = attempt([&] { return decode_volume(position, *bytes); });
      if (!entries.ok()) return position;
      std::ranges::for_each(entries.value(), visit);
      position += volume_entries;
    }
  }
}

Done write_volume(Archive& archive, std::uint64_t first, const Patience& patience) {
  std::vector<LogEntry> entries;
  std::size_t bytes = 0;
  for (std::uint64_t position = first; position < first + volume_entries; position += largest_batch) {
    visit_entries(archive, position, largest_batch, patience,
                  [&](const LogEntry& entry) { bytes += entries.emplace_back(entry).payload.size(); });
    if (bytes > largest_volume_bytes || first + entries.size() != position + largest_batch) return {};
  }
  archive.put(volume_name(first), {Buffer::copy_of(bytes_of(encode_volume(first, entries)))}, patience);
  return {};
}

}  // namespace

std::optional<LogEntry> read_log(Archive& archive, std::uint64_t position, const Patience& patience) {
  const auto bytes = archive.get(log_name(position), patience);
  if (!bytes) return std::nullopt;
  return decode_log_entry(position, *bytes);
}

LogEntry append_log(Archive& archive, std::uint64_t position, const LogEntry& entry,
                    const Patience& patience) {
  if (position > 0 && !archive.size_of(log_name(position - 1), patience)) fail_for_gap(position - 1);
  LogEntry there = decode_log_entry(
      position, archive.create(log_name(position), encode_log_entry(position, entry), patience));
  if ((position + 1) % volume_entries == 0)
    (void)attempt([&] { return write_volume(archive, position + 1 - volume_entries, patience); });
  return there;
}

std::uint64_t scan_log(Archive& archive, std::uint64_t position, const Patience& patience,
                       const std::function<void(const LogEntry&)>& visit) {
  for (std::size_t count = first_batch;; count = std::min(4 * count, largest_batch)) {
    if (position % volume_entries == 0) position = visit_volumes(archive, position, patience, visit);
    const std::uint64_t end = std::min(position + count, round_up(position + 1, volume_entries));
    position = visit_entries(archive, position, end - position, patience, visit);
    if (position < end && log_ends_at(archive, position, patience)) return position;
  }
}

bool initialise_log(Archive& archive, const Patience& patience) {
  append_log(archive, 0, {}, patience);
  return log_has_one_entry(archive, patience);
}

bool awaits_first_cluster(Archive& archive, const Patience& patience) {
  return read_log(archive, 0, patience) && log_has_one_entry(archive, patience);
}

Incarnation reserve_incarnation(Archive& archive, Incarnation last, const Patience& patience) {
  const std::string mark = fmt::format("{:016x}\n", random_u64());
  for (Incarnation next = std::max<Incarnation>(last, 1) + 1;; ++next) {
    // A service that ignores "create only" may let two callers through both steps. Both have then written the
    // first object before either reads it again, so only one finds its own mark there.
    const std::string name = reservation_name(next);
    if (archive.create(name, mark, patience) == mark &&
        archive.create(name + ".held", mark, patience) == mark && archive.get(name, patience) == mark)
      return next;
  }
}

Incarnation highest_incarnation(Archive& archive, const Patience& patience) {
  Incarnation highest = 1;
  for (const std::string& name : archive.list(reservation_prefix, patience)) {
    Incarnation listed = 0;
    std::from_chars(name.data() + std::string_view(reservation_prefix).size(), name.data() + name.size(),
                    listed);
    highest = std::max(highest, listed);
  }
  // A listing may omit some.
  while (archive.size_of(reservation_name(highest + 1), patience)) ++highest;
  return highest;
}

}  // namespace cairn::archive
