#include "monitor/event_log.hpp"

#include "monitor/log.hpp"

namespace cairn::monitor {
namespace {

namespace event = commit::event;
using spdlog::level::err;
using spdlog::level::info;
using spdlog::level::warn;

void log_version(spdlog::level::level_enum level, std::string_view name, const commit::Record& record,
                 const Json& more = Json::object()) {
  Json fields = {
      {"run", record.run}, {"version", record.version}, {"job", record.job}, {"attempt", record.attempt}};
  fields.update(more);
  log_event(level, name, fields);
}

Json sizes_and(const commit::Record& record, std::initializer_list<const char*> times) {
  Json fields = {{"bytes", record.totals.bytes}, {"stored_bytes", record.totals.stored_bytes}};
  const Json all = json_of(record.times);
  for (const char* name : times) fields[name] = all.at(name);
  return fields;
}

void log_one(const event::Changed& changed) {
  const commit::Record& record = changed.record;
  switch (record.state) {
    case State::open:
    case State::finished:
      return log_version(info, "open", record, {{"ranks", record.ranks}});
    case State::committed: {
      Json fields =
          sizes_and(record, {"stall_s", "arrival_s", "room_wait_s", "commit_s", "last_rank", "last_host"});
      const auto now = std::chrono::floor<Millis>(std::chrono::system_clock::now().time_since_epoch());
      fields["catalog_s"] = seconds(between(record.times.decided, now));
      return log_version(info, "commit", record, fields);
    }
    case State::persisted:
      if (record.loss) return;
      return log_version(info, "persist", record, sizes_and(record, {"drain_s"}));
    case State::aborted:
      return log_version(
          warn, "abort", record,
          {{"buffer_full", record.ending.code == Errc::buffer_full}, {"reason", record.ending.message}});
    case State::lost:
      return log_version(err, "lost", record, {{"reason", record.ending.message}});
    case State::pruned:
      return log_version(info, record.skipped() ? "skip" : "prune", record);
  }
}

void log_one(const event::Blocked& blocked) { log_version(warn, "room_wait", blocked.record); }

void log_one(const event::Repaired& repaired) {
  log_version(repaired.whole ? info : warn, "repair", repaired.record,
              {{"whole", repaired.whole},
               {"spare_nodes", or_null(repaired.spare_nodes)},
               {"trouble", repaired.trouble}});
}

void log_one(const event::LossChanged& changed) {
  const commit::Record& record = changed.record;
  if (!record.loss) return log_version(info, "archive_mended", record);
  log_version(record.draining_again() ? warn : err, "archive_loss", record,
              {{"reason", commit::explain(*record.loss)}});
}

void log_one(const event::NodeSeen& seen) {
  log_event(seen.up ? info : warn, seen.up ? "node_up" : "node_down", {{"peer", seen.node}});
}

}  // namespace

void log_event(const commit::Event& event) {
  std::visit([](const auto& one) { log_one(one); }, event);
}

}  // namespace cairn::monitor
