#include "monitor/json.hpp"

#include <fmt/chrono.h>

#include <boost/algorithm/hex.hpp>

#include "base/text.hpp"

namespace cairn::monitor {
namespace {

Json moment(Millis time) { return time > 0ms ? Json(seconds(time)) : Json(); }

Json json_of(const NodeStatus& node) {
  return {{"node", node.node},
          {"address", node.address},
          {"reachable", node.reachable},
          {"serving", node.serving},
          {"problem", node.problem},
          {"needs_operator", node.needs_operator},
          {"needs_recovery", node.needs_recovery},
          {"catalog_member", node.catalog_member},
          {"capacity_bytes", node.capacity_bytes},
          {"used_bytes", node.used_bytes},
          {"unpersisted_bytes", node.unpersisted_bytes},
          {"archive_bytes_read", node.archive_bytes_read},
          {"archive_bytes_written", node.archive_bytes_written},
          {"page", node.page},
          {"host", node.host},
          {"rack", node.rack},
          {"leaving", node.leaving},
          {"lost_disks", node.lost_disks}};
}

Json json_of(const RunStatus& run) {
  return {{"run", run.run},
          {"job", run.job},
          {"versions", run.versions},
          {"newest_committed", or_null(run.newest_committed)},
          {"newest_persisted", or_null(run.newest_persisted)},
          {"committed_step", or_null(run.committed_step)},
          {"persisted_step", or_null(run.persisted_step)},
          {"unpersisted_versions", run.unpersisted_versions},
          {"oldest_unpersisted_s", seconds(run.oldest_unpersisted)},
          {"usage", monitor::json_of(run.usage)},
          {"times", monitor::json_of(run.times)}};
}

Json json_of(const OpenStatus& open) {
  Json awaited = Json::array();
  for (const AwaitedRanks& ranks : open.awaited) {
    awaited.push_back({{"first", ranks.first},
                       {"last", ranks.last},
                       {"host", ranks.arrived ? Json(ranks.host) : Json()},
                       {"idle_s", seconds(ranks.idle)}});
  }
  return {{"run", open.run},
          {"version", open.version},
          {"step", or_null(open.step)},
          {"job", open.job},
          {"waiting_for", name_of(open.waiting_for)},
          {"why", open.why},
          {"age_s", seconds(open.age)},
          {"room_wait_s", seconds(open.room_wait)},
          {"claimed_bytes", open.claimed_bytes},
          {"ranks", open.ranks},
          {"arrived", open.arrived},
          {"finished", open.finished},
          {"awaited", awaited}};
}

Json json_of(const Exposure& exposure) {
  return {{"run", exposure.run},
          {"version", exposure.version},
          {"spare_nodes", or_null(exposure.spare_nodes)},
          {"trouble", exposure.trouble}};
}

Json json_of(const TimelineEntry& entry) {
  Json json = {{"run", entry.run}};
  json.update(monitor::json_of(entry.info));
  json.erase("buffered");  // The coordinator does not know.
  return json;
}

Json json_of(const RoomStatus& room) {
  return {{"fullness", room.fullness()},
          {"limit_bytes", room.limit_bytes},
          {"unpersisted_bytes", room.unpersisted_bytes},
          {"open_bytes", room.open_bytes},
          {"free_bytes", room.free_bytes}};
}

Json json_of(const DrainStatus& drain) {
  return {{"left_bytes", drain.left_bytes},
          {"bytes_per_s", drain.bytes_per_s},
          {"time_left_s", seconds(drain.time_left)},
          {"stalled", drain.stalled}};
}

using monitor::json_of;

template <class T>
Json array_of(const std::vector<T>& values) {
  Json array = Json::array();
  for (const T& value : values) array.push_back(json_of(value));
  return array;
}

void add_exact_bytes(Json& value) {
  if (!value.is_structured()) return;
  Json exact = Json::object();
  for (const auto& [name, member] : value.items()) {
    const auto* text = member.get_ptr<const std::string*>();
    if (value.is_object() && text != nullptr && !is_utf8(*text) && !value.contains(name + "_hex"))
      exact[name + "_hex"] = boost::algorithm::hex_lower(*text);
    add_exact_bytes(member);
  }
  if (!exact.empty()) value.update(exact);
}

}  // namespace

std::string dump(Json value) {
  add_exact_bytes(value);
  return value.dump(-1, ' ', true, Json::error_handler_t::replace);
}

std::string format_time(Millis time) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(time / 1s), (time % 1s).count());
}

Json json_of(const VersionTimes& times) {
  return {{"opened", moment(times.opened)},
          {"finished", moment(times.finished)},
          {"decided", moment(times.decided)},
          {"persisted", moment(times.persisted)},
          {"stall_s", seconds(between(times.opened, times.decided))},
          {"arrival_s", seconds(between(times.opened, times.arrived))},
          {"room_wait_s", seconds(times.room_wait)},
          {"commit_s", seconds(between(times.finished, times.decided))},
          {"drain_s", seconds(between(times.decided, times.persisted))},
          {"last_rank", or_null(times.last_rank)},
          {"last_host", times.last_rank ? Json(times.last_host) : Json()}};
}

Json json_of(const VersionInfo& info) {
  return {{"version", info.version},
          {"state", cairn::name_of(info.state)},
          {"buffered", info.buffered},
          {"bytes", info.bytes},
          {"stored_bytes", info.stored_bytes},
          {"blocks", info.blocks},
          {"unfit", info.unfit},
          {"pinned", info.pinned},
          {"ranks", info.ranks},
          {"job", info.job},
          {"attempt", info.attempt},
          {"step", info.step ? Json(*info.step) : Json()},
          {"time", info.time ? Json(*info.time) : Json()},
          {"base", info.base ? Json(*info.base) : Json()},
          {"parent", or_null(info.parent)},
          {"abandoned", info.abandoned},
          {"attributes", info.attributes},
          {"reason", info.reason},
          {"times", json_of(info.times)}};
}

Json json_of(const Usage& usage) {
  return {{"buffer_bytes", usage.buffer_bytes},
          {"archive_bytes", usage.archive_bytes},
          {"draining_bytes", usage.draining_bytes}};
}

Json json_of(const PrefixUsage& sum) {
  Json json = {{"prefix", sum.prefix}, {"runs", sum.runs}};
  json.update(json_of(sum.usage));
  json["buffer_quota_bytes"] = or_null(sum.buffer_quota);
  json["archive_quota_bytes"] = or_null(sum.archive_quota);
  return json;
}

Json json_of(const ClusterStatus& status) {
  const Activity& activity = status.activity;
  const auto if_known = [&](Json value) { return status.coordinator ? std::move(value) : Json(); };
  return {{"healthy", status.healthy},
          {"buffer_healthy", status.buffer_healthy},
          {"coordinator", or_null(status.coordinator)},
          {"problems", status.problems},
          {"parity", status.parity},
          {"survives", status.survives.empty() ? Json() : Json(status.survives)},
          {"changes", status.changes},
          {"now", moment(activity.now)},
          {"open_versions", status.open_versions},
          {"unpersisted_versions", status.unpersisted_versions},
          {"versions_awaiting_repair", status.versions_awaiting_repair},
          {"drain_backlog_bytes", status.drain_backlog_bytes},
          {"room", if_known(json_of(activity.room))},
          {"drain", if_known(json_of(activity.drain))},
          {"buffer",
           {{"capacity_bytes", sum(status, &NodeStatus::capacity_bytes)},
            {"used_bytes", sum(status, &NodeStatus::used_bytes)},
            {"unpersisted_bytes", sum(status, &NodeStatus::unpersisted_bytes)}}},
          {"archive",
           {{"bytes_read", sum(status, &NodeStatus::archive_bytes_read)},
            {"bytes_written", sum(status, &NodeStatus::archive_bytes_written)},
            {"reads", sum(status, &NodeStatus::archive_reads)}}},
          {"open", array_of(activity.open)},
          {"reduced_protection", array_of(activity.exposed)},
          {"run_count", activity.run_count},
          {"runs", array_of(activity.runs)},
          {"prefixes", array_of(activity.prefixes)},
          {"timeline", array_of(activity.timeline)},
          {"nodes", array_of(status.nodes)}};
}

std::uint64_t sum(const ClusterStatus& status, std::uint64_t NodeStatus::* field) {
  std::uint64_t total = 0;
  for (const NodeStatus& node : status.nodes) total += node.*field;
  return total;
}

}  // namespace cairn::monitor
