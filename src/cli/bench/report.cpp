#include "cli/bench/report.hpp"

#include "base/units.hpp"
#include "cli/common/json.hpp"
#include "cli/common/output.hpp"

namespace cairn::cli::bench {
namespace {

double seconds(std::uint64_t nanoseconds) { return static_cast<double>(nanoseconds) / 1e9; }
/// Never negative, though two hosts' clocks are matched only so well.
double between(Stamp from, Stamp to) { return seconds(std::max(from, to) - from); }
double span(const Tally& tally) { return between(tally.first_start, tally.last_end); }
double ratio(std::uint64_t part, std::uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}

template <class Item, class Figure>
Json series(const std::vector<Item>& items, Figure figure) {
  if (items.empty()) return nullptr;
  std::vector<double> each(items.size());
  std::ranges::transform(items, each.begin(), figure);
  std::vector<double> sorted = each;
  std::ranges::sort(sorted);
  const double median = (sorted[(sorted.size() - 1) / 2] + sorted[sorted.size() / 2]) / 2;
  return {{"median", median}, {"worst", sorted.back()}, {"each", each}};
}

Json percentiles(std::vector<CellRead> reads) {
  if (reads.empty()) return nullptr;
  std::ranges::sort(reads, {}, &CellRead::took_ns);
  const auto at = [&](std::size_t percent) {
    return seconds(reads[divide_up(reads.size() * percent, 100) - 1].took_ns);
  };
  return {{"p50", at(50)}, {"p99", at(99)}, {"worst", at(100)}, {"count", reads.size()}};
}

std::vector<CellRead> reads_during_checkpoints(const Measurements& seen) {
  std::vector<CellRead> reads;
  for (const CellRead& read : seen.buffered_reads) {
    const auto next = std::ranges::lower_bound(seen.checkpoints, read.began, {},
                                               [](const Checkpoint& one) { return one.tally.last_end; });
    if (next != seen.checkpoints.end() && next->tally.first_start <= read.began + read.took_ns)
      reads.push_back(read);
  }
  return reads;
}

Json json_of(const Fault& fault) {
  const Tally& tally = fault.tally;
  const bool aborted = !tally.abort_reason.empty();
  return {
      {"version", fault.version},
      {"abort_reason", aborted ? Json(tally.abort_reason) : Json()},
      {"stall_s", span(tally)},
      {"told_s", aborted && tally.first_death ? Json(between(*tally.first_death, tally.last_end)) : Json()}};
}

/// When each host got through each phase, in seconds from the step's start.
Json timeline_of(const std::string& step, const Tally& tally) {
  Json hosts = Json::array();
  for (const HostTimes& host : tally.hosts) {
    hosts.push_back({{"name", host.name},
                     {"begun_s", between(tally.first_start, host.begun)},
                     {"finished_s", between(tally.first_start, host.finished)},
                     {"ended_s", between(tally.first_start, host.ended)},
                     {"cpu_s", seconds(host.cpu_ns)}});
  }
  return {{"step", step}, {"start", seconds(tally.first_start)}, {"hosts", hosts}};
}

Json timelines(const Measurements& seen) {
  Json out = Json::array();
  for (const Checkpoint& one : seen.checkpoints)
    out.push_back(timeline_of(fmt::format("version {}", one.info.version), one.tally));
  if (seen.buffer_restart) out.push_back(timeline_of("restart", *seen.buffer_restart));
  if (seen.archive_restart) out.push_back(timeline_of("restart from the archive", *seen.archive_restart));
  return out;
}

Json summarise(const Plan& plan, const Measurements& seen) {
  const std::vector<Checkpoint>& all = seen.checkpoints;
  const auto each_version = [&](auto figure, bool measured = true) {
    return measured ? series(all, figure) : Json();
  };
  const auto restart_time = [](const std::optional<Tally>& tally) {
    return tally ? Json(span(*tally)) : Json();
  };
  const VersionInfo& last = all.back().info;
  Tally writes;
  std::uint64_t stored_bytes = 0;
  for (const Checkpoint& one : all) {
    writes.add(one.tally);
    stored_bytes += one.info.stored_bytes;
  }

  Json out;
  out["run"] = plan.run;
  out["seed"] = plan.seed;
  out["data"] = plan.data;
  out["hosts"] = plan.hosts;
  out["ranks"] = plan.ranks;
  out["restart_ranks"] = plan.restart_ranks;
  out["versions"] = plan.versions;
  out["first_version"] = all.front().info.version;
  out["bytes"] = last.bytes;
  out["blocks"] = last.blocks;
  out["stored_bytes"] = stored_bytes / all.size();
  out["compression_ratio"] = ratio(last.bytes * all.size(), stored_bytes);

  out["stall_s"] = each_version([](const auto& one) { return span(one.tally); });
  out["room_wait_s"] = each_version([](const auto& one) { return seconds(one.tally.most_room_wait_ns); });
  out["commit_s"] =
      each_version([](const auto& one) { return between(one.tally.last_finish, one.tally.last_end); });
  out["verdict_s"] =
      each_version([](const auto& one) { return between(one.tally.first_end, one.tally.last_end); });
  const auto blocked = [](const auto& one) { return between(one.tally.first_start, one.tally.last_return); };
  out["blocked_s"] = each_version(blocked, plan.async);
  out["lost_s"] = each_version(
      [&](const auto& one) { return blocked(one) + seconds(one.tally.background_cpu_ns) / plan.ranks; },
      plan.async);
  out["blocked_by"] = writes.blocked_by.empty() ? Json() : Json(writes.blocked_by);
  out["spooled_bytes"] = writes.spooled_bytes / all.size();
  out["memcpy_s"] = series(seen.copies, span);
  out["persist_lag_s"] =
      each_version([](const auto& one) { return between(one.tally.last_end, *one.persisted); }, plan.archive);
  out["client_cpu_s"] = each_version([](const auto& one) { return seconds(one.tally.cpu_ns); });
  out["client_memory_bytes"] = writes.most_memory_bytes;

  out["restart_s"] = {{"buffer", restart_time(seen.buffer_restart)},
                      {"archive", restart_time(seen.archive_restart)}};
  out["restart_cpu_s"] = seen.buffer_restart ? Json(seconds(seen.buffer_restart->cpu_ns)) : Json();
  out["archive_read_ratio"] =
      seen.archive_restart ? Json(ratio(seen.restart_traffic.bytes, last.stored_bytes)) : Json();
  out["read_s"] = {{"buffered", percentiles(seen.buffered_reads)},
                   {"during_checkpoint", percentiles(reads_during_checkpoints(seen))},
                   {"evicted", percentiles(seen.evicted_reads)}};
  out["evicted_read_traffic"] = seen.evicted_reads.empty() ? Json()
                                                           : Json{{"requests", seen.read_traffic.requests},
                                                                  {"bytes", seen.read_traffic.bytes}};

  out["timelines"] = timelines(seen);
  out["faults"] = Json::array();
  for (const Fault& fault : seen.faults) out["faults"].push_back(json_of(fault));
  out["clock_error_s"] = seconds(writes.most_clock_error_ns);
  out["checked_bytes"] = seen.checks.checked_bytes;
  out["wrong_bytes"] = seen.checks.wrong_bytes;
  return out;
}

std::string time_text(double time) {
  return time < 1 ? fmt::format("{:.2f} ms", time * 1e3) : fmt::format("{:.2f} s", time);
}

void print_table(const Json& out) {
  const auto row = [](const char* name, const std::string& text) { print_line("  {:<32}{}", name, text); };
  const auto times_row = [&](const char* name, const Json& figure, const char* one, const char* other) {
    if (figure.is_null()) return;
    const std::string count =
        figure.contains("count") ? fmt::format("   {} reads", figure["count"].get<std::size_t>()) : "";
    row(name, fmt::format("{:<7}{:>10}   {:<6}{:>10}{}", one, time_text(figure[one]), other,
                          time_text(figure[other]), count));
  };
  const auto series_row = [&](const char* name, const char* field) {
    times_row(name, out[field], "median", "worst");
  };
  const auto read_row = [&](const char* name, const char* field) {
    times_row(name, out["read_s"][field], "p50", "p99");
  };
  const auto speed_text = [&](double time) {
    return fmt::format("{:.0f} MB/s", out["bytes"].get<double>() / time / 1e6);
  };

  print_line("{} versions of {} in {} blocks, from {} ranks, as run {}", out["versions"].get<std::uint32_t>(),
             format_size(out["bytes"]), out["blocks"].get<std::uint64_t>(), out["ranks"].get<std::uint32_t>(),
             printable(out["run"].get<std::string>()));
  series_row("stall", "stall_s");
  series_row("  waiting for room", "room_wait_s");
  series_row("  commit", "commit_s");
  series_row("  application blocked", "blocked_s");
  series_row("  lost, with background CPU", "lost_s");
  if (!out["blocked_by"].is_null())
    row("  a rank waited because", printable(out["blocked_by"].get<std::string>()));
  series_row("parallel memcpy", "memcpy_s");
  series_row("lag until persisted", "persist_lag_s");
  row("write speed, median", speed_text(out["stall_s"]["median"]));
  row("compression ratio", fmt::format("{:.2f}", out["compression_ratio"].get<double>()));
  row("client memory, peak", format_size(out["client_memory_bytes"]));
  for (const auto& [tier, time] : out["restart_s"].items()) {
    if (time.is_null()) continue;
    row(("restart from the " + tier).c_str(),
        fmt::format("{} on {} ranks, {}", time_text(time), out["restart_ranks"].get<std::uint32_t>(),
                    speed_text(time)));
  }
  if (const Json& read = out["archive_read_ratio"]; !read.is_null()) {
    row("  archive bytes read / stored", fmt::format("{:.3f}", read.get<double>()));
  }
  read_row("cell read, buffered", "buffered");
  read_row("  during a checkpoint", "during_checkpoint");
  read_row("cell read, evicted", "evicted");
  for (const Json& fault : out["faults"]) {
    if (!fault["told_s"].is_null()) row("killed writer, all others told", time_text(fault["told_s"]));
    if (!fault["abort_reason"].is_null())
      row("aborted attempt", printable(fault["abort_reason"].get<std::string>()));
  }
  row("wrong bytes", fmt::format("{} of {} checked", out["wrong_bytes"].get<std::uint64_t>(),
                                 format_size(out["checked_bytes"])));
}

}  // namespace

void print_report(const Plan& plan, const Measurements& seen, bool as_json) {
  const Json out = summarise(plan, seen);
  if (as_json) {
    print_json(out);
  } else {
    print_table(out);
  }
}

}  // namespace cairn::cli::bench
