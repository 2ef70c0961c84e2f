#include "archive/log.hpp"

#include <future>
#include <ranges>
#include <set>

#include "archive/incarnations.hpp"
#include "archive/log_format.hpp"
#include "archive/log_volume.hpp"
#include "archive/names.hpp"
#include "base/interrupt.hpp"
#include "base/result.hpp"
#include "base/threads.hpp"

namespace cairn::archive {
namespace {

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
      // A process with no thread to spare still reads.
      if (!attempt([&] { pool_.run([task] { (*task)(); }); }).ok()) (*task)();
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
  Pool pool_{largest_batch, Pool::Start::when_needed};
};

Batch fetch(Archive& archive, std::uint64_t position, std::size_t count, const Patience& patience) {
  return {archive, count, [&](std::size_t i) { return log_name(position + i); }, patience};
}

/// What shows how far the log has come. A listing may omit objects, so it is not the only source.
struct Traces {
  std::set<std::uint64_t> entries;
  std::set<std::uint64_t> volumes;
  std::optional<NumberedEntry> head;

  /// The first position after this one that has an entry, or a copy of one.
  std::optional<std::uint64_t> next_after(std::uint64_t position) const {
    std::set<std::uint64_t> later;
    for (const auto* known : {&entries, &volumes}) {
      if (const auto next = known->upper_bound(position); next != known->end()) later.insert(*next);
    }
    if (head && head->position > position) later.insert(head->position);
    return later.empty() ? std::nullopt : std::optional(*later.begin());
  }
};

Traces list_log(Archive& archive, const std::string& prefix, std::uint64_t after, const Patience& patience) {
  Traces traces;
  for (const std::string& name : archive.list_after(prefix, log_name(after), patience)) {
    if (const auto entry = number_after(log_prefix, name); name == log_name(entry))
      traces.entries.insert(entry);
    if (const auto first = number_after(volumes_prefix, name); name == volume_name(first))
      traces.volumes.insert(first);
  }
  return traces;
}

/// What there is after an entry that is `absent`. A listing of a directory costs as much as the log is long,
/// so a scan makes one only if the head leaves a doubt.
Traces find_traces(Archive& archive, std::uint64_t absent, const Patience& patience,
                   bool always_lists = true) {
  Batch next = fetch(archive, absent + 1, first_batch, patience);
  const Incarnations listed = list_incarnations(archive, patience);
  Traces traces{.head = read_head(archive, listed, listed.with_head(), 0, patience)};
  for (std::uint64_t position = absent; auto& later : next.objects) {
    ++position;
    if (await(later)) traces.entries.insert(position);
  }
  if (!always_lists && traces.head && is_latest_name(listed, *traces.head)) {
    // A writer may be between its entry and its head, or have written both since.
    const std::uint64_t head = traces.head->position;
    if (head < absent ? head + 2 >= absent && traces.entries.empty()
                      : archive.size_of(log_name(absent), patience).has_value())
      return traces;
  }
  Traces all = list_log(archive, log_prefix, absent, patience);
  traces.entries.merge(all.entries);
  traces.volumes = std::move(all.volumes);
  return traces;
}

bool is_unused(Archive& archive, const Patience& patience) {
  if (read_log(archive, 1, patience)) return false;
  const Traces traces = find_traces(archive, 1, patience);
  return traces.entries.empty() && traces.volumes.empty() && !traces.head &&
         archive.list_folders(packs_prefix, patience).empty();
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

/// Visits the entries from `position` that a volume or the head has copies of. Returns the next position.
std::uint64_t visit_copies(Archive& archive, std::uint64_t position, Traces& traces, const Patience& patience,
                           const Visit& visit) {
  const std::uint64_t first = position - position % volume_entries;
  if (traces.volumes.erase(first) > 0) {
    const auto bytes = archive.get(volume_name(first), patience);
    if (auto entries = attempt([&] { return decode_volume(first, bytes.value_or("")); }); entries.ok()) {
      std::ranges::for_each(std::span(entries.value()).subspan(position - first), visit);
      return first + volume_entries;
    }
  }
  if (!traces.head || traces.head->position != position) return position;
  visit(traces.head->entry);
  return position + 1;
}

/// Visits the latest head, and all entries after it: a writer may have died before it wrote its head.
std::uint64_t scan_end(Archive& archive, const Patience& patience, const Visit& visit) {
  const Incarnations listed = list_incarnations(archive, patience);
  const auto latest = latest_entry(archive, listed, listed.with_head(), 0, patience);
  if (latest) visit(latest->entry);
  return scan_log(archive, latest ? latest->position + 1 : 0, patience, visit, [](std::uint64_t) {});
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
  LogEntry there = create_entry(archive, position, entry, false, patience);
  copy_entry(archive, {position, there}, there == entry, patience);
  return there;
}

LogEntry create_entry(Archive& archive, std::uint64_t position, const LogEntry& entry, bool absent,
                      const Patience& patience) {
  const std::string name = log_name(position);
  const std::string bytes = encode_log_entry(position, entry);
  return decode_log_entry(position, absent ? archive.create_absent(name, bytes, patience)
                                           : archive.create(name, bytes, patience));
}

void copy_entry(Archive& archive, const NumberedEntry& there, bool own, const Patience& patience) {
  if (own && there.entry.incarnation > 0) write_head(archive, there, patience);
  if (const std::uint64_t end = there.position + 1; end % volume_entries == 0)
    (void)attempt([&] { return write_volume(archive, end - volume_entries, patience); });
}

std::uint64_t scan_log(Archive& archive, std::uint64_t position, const Patience& patience,
                       const std::function<void(const LogEntry&)>& visit,
                       const std::function<void(std::uint64_t next)>& skip) {
  Traces traces;
  for (std::size_t count = first_batch;; count = std::min(4 * count, largest_batch)) {
    if (position % volume_entries == 0) position = visit_volumes(archive, position, patience, visit);
    const std::uint64_t end = std::min(position + count, round_up(position + 1, volume_entries));
    position = visit_entries(archive, position, end - position, patience, visit);
    if (position == end) continue;

    const std::uint64_t absent = position;
    if (!traces.next_after(absent)) traces = find_traces(archive, absent, patience, false);
    position = visit_copies(archive, absent, traces, patience, visit);
    if (position > absent) continue;
    const std::optional<std::uint64_t> next = traces.next_after(absent);
    if (!next) return position;
    // The listing may have omitted the entries before that one, and a writer may have appended them all
    // meanwhile.
    position = archive.size_of(log_name(absent), patience) ? absent : *next;
    while (position > absent && archive.size_of(log_name(position - 1), patience)) --position;
    if (position == absent) continue;
    if (!skip) fail(Errc::corrupt, "the archive's log has a gap at {}", log_name(absent));
    skip(position);
    count = 1;
  }
}

std::optional<NumberedEntry> latest_entry(Archive& archive, const Incarnations& listed, Incarnation own,
                                          std::uint64_t end, const Patience& patience) {
  if (auto head = read_head(archive, listed, own, end, patience)) return head;
  Traces traces = find_traces(archive, 0, patience);
  traces.entries.insert({0, std::max<std::uint64_t>(end, 1) - 1});
  for (const std::uint64_t position : std::views::reverse(traces.entries)) {
    if (traces.head && traces.head->position >= position) break;
    if (auto entry = read_log(archive, position, patience)) return NumberedEntry{position, std::move(*entry)};
  }
  return traces.head;
}

std::optional<std::uint64_t> find_gap(Archive& archive, std::uint64_t start, std::uint64_t end,
                                      const Patience& patience) {
  // The first entry records nothing.
  start = std::max<std::uint64_t>(start, 1);
  if (start >= end) return std::nullopt;
  const std::string first = log_name(start);
  const std::string shared(first.begin(), std::ranges::mismatch(first, log_name(end - 1)).in1);
  const Traces listed = list_log(archive, shared, start - 1, patience);
  for (std::uint64_t position = start; position < end; ++position) {
    if (!listed.entries.contains(position) && !archive.size_of(log_name(position), patience)) return position;
  }
  return std::nullopt;
}

bool has_log(Archive& archive, const Patience& patience) {
  const Incarnations listed = list_incarnations(archive, patience);
  return latest_entry(archive, listed, listed.with_head(), 0, patience).has_value();
}

bool initialise_log(Archive& archive, const Patience& patience) {
  append_log(archive, 0, {}, patience);
  return is_unused(archive, patience);
}

bool awaits_first_cluster(Archive& archive, const Patience& patience) {
  return read_log(archive, 0, patience) && is_unused(archive, patience);
}

Incarnation reserve_incarnation(Archive& archive, Incarnation last, const Patience& patience) {
  const std::string mark = fmt::format("{:016x}\n", random_u64());
  last =
      std::max({last, highest_incarnation(archive, patience), list_incarnations(archive, patience).reserved});
  for (Incarnation next = std::max<Incarnation>(last, 1) + 1;; ++next) {
    // A service that ignores "create only" may let two callers through both steps. Both have then written the
    // first object before either reads it again, so only one finds its own mark there.
    const std::string name = reservation_name(next);
    if (archive.create(name, mark, patience) == mark &&
        archive.create(name + ".held", mark, patience) == mark && archive.get(name, patience) == mark)
      return next;
  }
}

NumberedEntry last_entry(Archive& archive, const Patience& patience) {
  NumberedEntry last;
  const std::uint64_t end = scan_end(archive, patience, [&](const LogEntry& entry) { last.entry = entry; });
  last.position = std::max<std::uint64_t>(end, 1) - 1;
  return last;
}

Incarnation highest_incarnation(Archive& archive, const Patience& patience) {
  Incarnation highest = 0;
  scan_end(archive, patience, [&](const LogEntry& entry) { highest = std::max(highest, entry.incarnation); });
  return highest;
}

}  // namespace cairn::archive
