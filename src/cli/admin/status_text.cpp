#include "cli/admin/status_text.hpp"

#include "base/units.hpp"
#include "cli/common/output.hpp"
#include "monitor/json.hpp"

namespace cairn::cli {
namespace {

using monitor::between;
using Row = std::vector<std::string>;

constexpr std::size_t most_lines = 10;
constexpr std::size_t most_nodes = 16;
constexpr std::size_t widest_column = 40;

/// After a blank line. The first row is the heading, and a table with no other is left out.
void print_table(const std::vector<Row>& rows) {
  if (rows.size() < 2) return;
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i)
      widths[i] = std::max(widths[i], std::min(row[i].size(), widest_column));
  }
  print_line("");
  for (const Row& row : rows) {
    std::string line;
    for (std::size_t i = 0; i < row.size(); ++i) line += fmt::format("{:<{}}  ", row[i], widths[i]);
    print_line("{}", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

/// Prints the first few, each under the label. A list that is `cut_short` may lack some.
template <class T>
void print_some(std::string_view label, const std::vector<T>& items, const auto& text_of,
                bool cut_short = false) {
  for (std::size_t i = 0; i < std::min(items.size(), most_lines); ++i)
    print_line("{:<10} {}", label, text_of(items[i]));
  if (items.size() > most_lines)
    print_line("{:<10} and {}{} more; see --json", "", cut_short ? "at least " : "",
               items.size() - most_lines);
}

std::string count(std::uint64_t number, std::string_view noun) {
  return fmt::format("{} {}{}", number, noun, number == 1 ? "" : "s");
}
std::string with_step(std::optional<VersionId> id, std::optional<std::int64_t> step) {
  if (!id) return "-";
  return step ? fmt::format("{} (step {})", *id, *step) : std::to_string(*id);
}
std::string or_dash(std::optional<Millis> time) { return time ? format_roughly(*time) : "-"; }

std::string drain_text(const ClusterStatus& status) {
  const DrainStatus& drain = status.activity.drain;
  const std::string rate = format_size(drain.bytes_per_s) + "/s";
  if (status.unpersisted_versions == 0)
    return "idle, everything is persisted" + (drain.bytes_per_s > 0 ? "; it last ran at " + rate : "");
  const std::string backlog = fmt::format("{} to go in {}", format_size(drain.left_bytes),
                                          count(status.unpersisted_versions, "version"));
  if (drain.stalled) return "STALLED with " + backlog;
  if (!drain.time_left) return backlog + ", rate not yet measured";
  return fmt::format("{} at {}, done in about {}", backlog, rate, format_roughly(*drain.time_left));
}

std::string open_text(const OpenStatus& open) {
  return fmt::format("{} {}, open {} with {} of {} finished, waits for {}", printable(open.run),
                     with_step(open.version, open.step), format_roughly(open.age), open.finished,
                     count(open.ranks, "rank"), printable(open.why));
}

std::string exposure_text(const Exposure& exposure) {
  const std::string name = fmt::format("{} {}", printable(exposure.run), exposure.version);
  if (!exposure.trouble.empty()) return name + " cannot be repaired: " + printable(exposure.trouble);
  if (!exposure.spare_nodes) return name + " may lack shards, and is being checked";
  if (*exposure.spare_nodes == 0) return name + " would NOT survive another node failure";
  return fmt::format("{} survives only {}", name, count(*exposure.spare_nodes, "more node failure"));
}

std::string survival_text(const ClusterStatus& status) {
  if (status.survives.empty()) return "NOT assured until the problems above are mended";
  std::string always = "the loss of any one " + printable(status.survives);
  if (status.parity <= Protection::least_parity) return always;
  return fmt::format("{}; versions with parity {}, of any {} nodes", always, status.parity, status.parity);
}

void print_activity(const ClusterStatus& status) {
  const Activity& activity = status.activity;
  const RoomStatus& room = activity.room;
  print_line("Buffer:    {:.0f}% full: {} unpersisted, {} open, {} free of {}", 100 * room.fullness(),
             format_size(room.unpersisted_bytes), format_size(room.open_bytes), format_size(room.free_bytes),
             format_size(room.limit_bytes));
  print_line("Drain:     {}", drain_text(status));
  print_line("Survives:  {}", survival_text(status));
  print_some("Change:", status.changes, printable);
  print_some("Reduced:", activity.exposed, exposure_text, activity.exposed.size() == Activity::most_exposed);
  print_some("Writing:", activity.open, open_text);

  std::vector<Row> runs{{"RUN", "COMMITTED", "PERSISTED", "LAST COMMIT", "ITS STALL", "FOR ROOM"}};
  for (const RunStatus& run : activity.runs) {
    const auto ago = between(run.times.decided, activity.now);
    runs.push_back({printable(run.run), with_step(run.newest_committed, run.committed_step),
                    with_step(run.newest_persisted, run.persisted_step),
                    ago ? format_roughly(*ago) + " ago" : "-",
                    or_dash(between(run.times.opened, run.times.decided)),
                    ago ? format_roughly(run.times.room_wait) : "-"});
  }
  print_table(runs);
  if (activity.run_count > activity.runs.size())
    print_line("and {}; see --runs", count(activity.run_count - activity.runs.size(), "older run"));

  std::vector<Row> recent{{"RUN", "VERSION", "STATE", "SIZE", "STALL", "ARRIVAL", "FOR ROOM", "COMMIT",
                           "DRAIN", "LAST TO FINISH"}};
  for (const auto& [run, info] : activity.timeline) {
    const VersionTimes& times = info.times;
    const std::string last =
        times.last_rank ? fmt::format("rank {} on {}", *times.last_rank, times.last_host) : "";
    recent.push_back(
        {printable(run), with_step(info.version, info.step), name_of(info.state),
         info.stored_bytes > 0 ? format_size(info.bytes) : "-", or_dash(between(times.opened, times.decided)),
         or_dash(between(times.opened, times.arrived)), format_roughly(times.room_wait),
         or_dash(between(times.finished, times.decided)), or_dash(between(times.decided, times.persisted)),
         printable(info.reason.empty() ? last : info.reason)});
  }
  print_table(recent);
}

// In a large cluster, only the nodes of note.
void print_nodes(const ClusterStatus& status) {
  std::vector<Row> rows{{"NODE", "ADDRESS", "STATE", "USED", "UNPERSISTED", "CAPACITY", ""}};
  for (const NodeStatus& node : status.nodes) {
    const bool coordinator = status.coordinator == node.node;
    if (status.nodes.size() > most_nodes && node.serving && !node.leaving && !coordinator) continue;
    const auto size = [&](std::uint64_t bytes) { return node.reachable ? format_size(bytes) : "-"; };
    const char* idle = node.reachable ? "not serving" : "unreachable";
    rows.push_back({std::to_string(node.node), printable(node.address), node.serving ? "serving" : idle,
                    size(node.used_bytes), size(node.unpersisted_bytes), size(node.capacity_bytes),
                    fmt::format("{}{}{}", node.catalog_member ? "catalog  " : "",
                                coordinator ? "coordinator  " : "", node.leaving ? "leaving" : "")});
  }
  print_table(rows);
  if (rows.size() <= status.nodes.size())
    print_line("and {} serving; see --json", count(status.nodes.size() + 1 - rows.size(), "other node"));
}

}  // namespace

void print_status(const ClusterStatus& status) {
  print_line("Cluster:   {}, {} of {} nodes serving", status.healthy ? "healthy" : "NOT healthy",
             std::ranges::count_if(status.nodes, &NodeStatus::serving), status.nodes.size());
  print_some("Problem:", status.problems, printable);
  if (status.coordinator) print_activity(status);
  print_nodes(status);
  const auto host =
      std::ranges::find_if(status.nodes, [](const NodeStatus& node) { return !node.page.empty(); });
  if (host != status.nodes.end()) print_line("\nStatus page: {}", printable(host->page));
}

}  // namespace cairn::cli
