#include "archive/log.hpp"

#include <future>

#include "archive/log_format.hpp"
#include "archive/names.hpp"
#include "base/result.hpp"

namespace cairn::archive {
namespace {

// A scan starts small, because most find nothing new.
constexpr std::size_t first_batch = 4;
constexpr std::size_t largest_batch = 32;

using Batch = std::vector<std::future<std::optional<std::string>>>;

Batch fetch(Archive& archive, std::uint64_t position, std::size_t count, const Patience& patience) {
  Batch batch;
  for (std::size_t i = 0; i < count; ++i) {
    batch.push_back(std::async(std::launch::async, [&archive, &patience, name = log_name(position + i)] {
      return archive.get(name, patience);
    }));
  }
  return batch;
}

/// Whether there is an entry beyond `position`. A listing may omit some, so the next few are asked for too.
bool log_goes_past(Archive& archive, std::uint64_t position, const Patience& patience) {
  for (auto& later : fetch(archive, position + 1, first_batch, patience)) {
    if (later.get()) return true;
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

}  // namespace

std::optional<LogEntry> read_log(Archive& archive, std::uint64_t position, const Patience& patience) {
  const auto bytes = archive.get(log_name(position), patience);
  if (!bytes) return std::nullopt;
  return decode_log_entry(position, *bytes);
}

LogEntry append_log(Archive& archive, std::uint64_t position, const LogEntry& entry,
                    const Patience& patience) {
  if (position > 0 && !archive.size_of(log_name(position - 1), patience)) fail_for_gap(position - 1);
  return decode_log_entry(position,
                          archive.create(log_name(position), encode_log_entry(position, entry), patience));
}

std::uint64_t scan_log(Archive& archive, std::uint64_t position, const Patience& patience,
                       const std::function<void(const LogEntry&)>& visit) {
  for (std::size_t count = first_batch;; count = std::min(2 * count, largest_batch)) {
    const std::uint64_t end = position + count;
    for (auto& fetched : fetch(archive, position, count, patience)) {
      const auto bytes = fetched.get();
      if (!bytes) break;
      visit(decode_log_entry(position++, *bytes));
    }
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

}  // namespace cairn::archive
