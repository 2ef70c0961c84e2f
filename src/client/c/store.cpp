#include "client/c/handles.hpp"

using namespace cairn;
using namespace cairn::c;

cairn_code cairn_connect(const cairn_store_options* options, cairn_store** store) {
  return guarded([&] {
    auto& result = cleared(store);
    const auto theirs = read_sized(options, "cairn_store_options");
    StoreOptions ours;
    ours.config = or_empty(theirs.config);
    ours.archive = or_empty(theirs.archive);
    set_duration(ours.timeout, theirs.timeout_ms, "timeout_ms");
    if (theirs.memory_bytes != 0) ours.memory_bytes = theirs.memory_bytes;
    if (theirs.threads != 0) ours.threads = theirs.threads;
    ours.compress = theirs.no_compression == 0;
    if (theirs.effort > CAIRN_EFFORT_BEST) fail(Errc::invalid, "effort must be auto, fast or best");
    ours.effort = static_cast<StoreOptions::Effort>(theirs.effort);
    result = new cairn_store{Store::connect(ours)};
  });
}

void cairn_close_store(cairn_store* store) { delete store; }

cairn_code cairn_list_runs(const cairn_store* store, const cairn_name_list** list) {
  return guarded([&] {
    auto& result = cleared(list);
    result = publish([&](Arena& arena) { return arena.view(arena.keep(of(store).runs())); });
  });
}

cairn_code cairn_status(const cairn_store* store, const cairn_cluster_status** status) {
  return guarded([&] {
    auto& result = cleared(status);
    result = publish([&](Arena& arena) {
      const auto view = [&](const NodeStatus& node) {
        return &arena.keep(cairn_node_status{.node = node.node,
                                             .reachable = node.reachable,
                                             .serving = node.serving,
                                             .needs_operator = node.needs_operator,
                                             .catalog_member = node.catalog_member,
                                             .address = node.address.c_str(),
                                             .problem = node.problem.c_str(),
                                             .capacity_bytes = node.capacity_bytes,
                                             .used_bytes = node.used_bytes,
                                             .unpersisted_bytes = node.unpersisted_bytes,
                                             .archive_bytes_read = node.archive_bytes_read,
                                             .archive_bytes_written = node.archive_bytes_written,
                                             .archive_reads = node.archive_reads,
                                             .page = node.page.c_str(),
                                             .lost_disks = arena.view(node.lost_disks),
                                             .host = node.host.c_str(),
                                             .rack = node.rack.c_str(),
                                             .leaving = node.leaving,
                                             .needs_recovery = node.needs_recovery});
      };
      const ClusterStatus& cluster = arena.keep(of(store).status());
      return cairn_cluster_status{.healthy = cluster.healthy,
                                  .coordinator = pointer_to(cluster.coordinator),
                                  .node_count = cluster.nodes.size(),
                                  .nodes = arena.array(cluster.nodes, view),
                                  .problems = arena.view(cluster.problems),
                                  .open_versions = cluster.open_versions,
                                  .unpersisted_versions = cluster.unpersisted_versions,
                                  .drain_backlog_bytes = cluster.drain_backlog_bytes,
                                  .versions_awaiting_repair = cluster.versions_awaiting_repair,
                                  .survives = cluster.survives.c_str(),
                                  .changes = arena.view(cluster.changes),
                                  .parity = cluster.parity};
    });
  });
}

cairn_code cairn_recover(const cairn_store* store, const cairn_recover_report** report) {
  return guarded([&] {
    auto& result = cleared(report);
    result = publish([&](Arena& arena) {
      const RecoverReport& done = arena.keep(of(store).recover());
      return cairn_recover_report{done.rebuilt_catalog,
                                  done.kept_versions,
                                  done.lost.size(),
                                  arena.array(done.lost, [](const auto& lost) { return lost.first.c_str(); }),
                                  arena.array(done.lost, [](const auto& lost) { return lost.second; }),
                                  done.log_gap.c_str(),
                                  done.unknown.c_str()};
    });
  });
}
