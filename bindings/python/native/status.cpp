#include "results.hpp"

namespace cairn::python {

py::object to_python(Cause cause) { return py::str(name_of(cause)); }

py::object to_python(const TimelineEntry& entry) { return to_python(std::pair(entry.run, entry.info)); }

py::object to_python(const AwaitedRanks& ranks) {
  return record({{"first", ranks.first},
                 {"last", ranks.last},
                 {"arrived", ranks.arrived},
                 {"host", ranks.host},
                 {"idle", ranks.idle}});
}

py::object to_python(const OpenStatus& open) {
  return record({{"run", open.run},
                 {"version", open.version},
                 {"step", open.step},
                 {"job", open.job},
                 {"waiting_for", open.waiting_for},
                 {"why", open.why},
                 {"age", open.age},
                 {"room_wait", open.room_wait},
                 {"claimed_bytes", open.claimed_bytes},
                 {"ranks", open.ranks},
                 {"arrived", open.arrived},
                 {"finished", open.finished},
                 {"awaited", open.awaited}});
}

py::object to_python(const Usage& usage) {
  return record({{"buffer_bytes", usage.buffer_bytes},
                 {"archive_bytes", usage.archive_bytes},
                 {"draining_bytes", usage.draining_bytes}});
}

py::object to_python(const PrefixUsage& sum) {
  return record({{"prefix", sum.prefix},
                 {"runs", sum.runs},
                 {"usage", sum.usage},
                 {"buffer_quota", sum.buffer_quota},
                 {"archive_quota", sum.archive_quota}});
}

py::object to_python(const RunStatus& run) {
  return record({{"run", run.run},
                 {"job", run.job},
                 {"versions", run.versions},
                 {"unpersisted_versions", run.unpersisted_versions},
                 {"newest_committed", run.newest_committed},
                 {"newest_persisted", run.newest_persisted},
                 {"committed_step", run.committed_step},
                 {"persisted_step", run.persisted_step},
                 {"times", run.times},
                 {"usage", run.usage},
                 {"oldest_unpersisted", run.oldest_unpersisted}});
}

py::object to_python(const Exposure& exposure) {
  return record({{"run", exposure.run},
                 {"version", exposure.version},
                 {"spare_nodes", exposure.spare_nodes},
                 {"trouble", exposure.trouble}});
}

py::object to_python(const RoomStatus& room) {
  return record({{"limit_bytes", room.limit_bytes},
                 {"unpersisted_bytes", room.unpersisted_bytes},
                 {"open_bytes", room.open_bytes},
                 {"free_bytes", room.free_bytes}});
}

py::object to_python(const DrainStatus& drain) {
  return record({{"left_bytes", drain.left_bytes},
                 {"bytes_per_s", drain.bytes_per_s},
                 {"time_left", drain.time_left},
                 {"stalled", drain.stalled}});
}

py::object to_python(const Activity& activity) {
  return record({{"now", activity.now},
                 {"room", activity.room},
                 {"drain", activity.drain},
                 {"run_count", activity.run_count},
                 {"runs", activity.runs},
                 {"prefixes", activity.prefixes},
                 {"open", activity.open},
                 {"exposed", activity.exposed},
                 {"timeline", activity.timeline}});
}

py::object to_python(const NodeStatus& node) {
  return record({{"node", node.node},
                 {"address", node.address},
                 {"reachable", node.reachable},
                 {"serving", node.serving},
                 {"problem", node.problem},
                 {"needs_operator", node.needs_operator},
                 {"catalog_member", node.catalog_member},
                 {"capacity_bytes", node.capacity_bytes},
                 {"used_bytes", node.used_bytes},
                 {"unpersisted_bytes", node.unpersisted_bytes},
                 {"archive_bytes_read", node.archive_bytes_read},
                 {"archive_bytes_written", node.archive_bytes_written},
                 {"archive_reads", node.archive_reads},
                 {"page", node.page},
                 {"lost_disks", node.lost_disks},
                 {"host", node.host},
                 {"rack", node.rack},
                 {"leaving", node.leaving},
                 {"needs_recovery", node.needs_recovery}});
}

py::object to_python(const ClusterStatus& status) {
  return record({{"healthy", status.healthy},
                 {"coordinator", status.coordinator},
                 {"nodes", status.nodes},
                 {"problems", status.problems},
                 {"open_versions", status.open_versions},
                 {"unpersisted_versions", status.unpersisted_versions},
                 {"drain_backlog_bytes", status.drain_backlog_bytes},
                 {"versions_awaiting_repair", status.versions_awaiting_repair},
                 {"activity", status.activity},
                 {"survives", status.survives},
                 {"changes", status.changes},
                 {"parity", status.parity}});
}

}  // namespace cairn::python
