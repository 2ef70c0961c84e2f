#include "monitor/metrics.hpp"

#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "base/text.hpp"
#include "monitor/json.hpp"

namespace cairn::monitor {
namespace {

using prometheus::MetricType;

/// The values of one moment.
class Snapshot {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  /// Starts a family, to which `add` gives values.
  Snapshot& family(const char* name, const char* help, MetricType type = MetricType::Gauge) {
    families.push_back({name, help, type});
    return *this;
  }

  void add(auto value, Labels labels = {}) {
    prometheus::ClientMetric& metric = families.back().metric.emplace_back();
    metric.label = std::move(labels);
    metric.gauge.value = metric.counter.value = static_cast<double>(value);
  }

  std::vector<prometheus::MetricFamily> families;
};

void add_node(Snapshot& out, const protocol::NodeReport& report, bool needs_recovery) {
  const NodeStatus& node = report.status;
  out.family("cairn_node_serving", "1 if this node serves.").add(node.serving);
  out.family("cairn_node_needs_operator", "1 if this node has a problem that will not pass by itself.")
      .add(node.needs_operator || needs_recovery);
  out.family("cairn_node_catalog_full_strength", "1 if this node sees every catalog member.")
      .add(report.catalog_full_strength);
  out.family("cairn_node_lost_disks", "This node's disks that have failed.").add(node.lost_disks.size());
  out.family("cairn_node_slow", "1 if this part of the node is far slower than its peers'.");
  out.add(report.slow.disk, {{"part", "disk"}});
  out.add(report.slow.link, {{"part", "link"}});
  out.add(report.slow.archive, {{"part", "archive"}});
  out.family("cairn_node_capacity_bytes", "This node's part of the buffer.").add(node.capacity_bytes);
  out.family("cairn_node_used_bytes", "What this node holds.").add(node.used_bytes);
  out.family("cairn_node_unpersisted_bytes", "What this node may not evict.").add(node.unpersisted_bytes);
  out.family("cairn_archive_written_bytes_total", "Written to the archive by this node.", MetricType::Counter)
      .add(node.archive_bytes_written);
  out.family("cairn_archive_read_bytes_total", "Read from the archive by this node.", MetricType::Counter)
      .add(node.archive_bytes_read);
  out.family("cairn_archive_reads_total", "This node's reads of the archive.", MetricType::Counter)
      .add(node.archive_reads);
}

void add_cluster(Snapshot& out, const commit::Health& health, const commit::ClusterMap& map) {
  const Activity& activity = health.activity;
  out.family("cairn_nodes_up", "Nodes in touch with the coordinator, with a working disk.")
      .add(std::ranges::count_if(map.nodes, &commit::NodeView::up));
  out.family("cairn_room_limit_bytes", "What writers may fill, parity included.")
      .add(activity.room.limit_bytes);
  out.family("cairn_room_free_bytes", "What is left of that.").add(activity.room.free_bytes);
  out.family("cairn_readable_versions", "Committed and persisted versions.").add(health.readable_versions);
  out.family("cairn_unpersisted_versions", "Committed versions not yet in the archive.")
      .add(health.unpersisted_versions);
  out.family("cairn_drain_left_bytes", "What the drain has yet to send.").add(activity.drain.left_bytes);
  out.family("cairn_drain_rate_bytes_per_second", "The drain's rate while it had work lately.")
      .add(activity.drain.bytes_per_s);
  out.family("cairn_drain_stalled", "1 if the drain has work but does not move.").add(activity.drain.stalled);
  out.family("cairn_archive_fault", "1 if the archive keeps the cluster from being healthy.")
      .add(health.archive_fails || health.holdup != commit::Holdup::none || health.log.gap ||
           health.log.behind || health.restart_points_lost > 0);
  out.family("cairn_drain_time_left_seconds", "Until the drain is done. Absent if there is no telling.");
  if (activity.drain.time_left) out.add(seconds(*activity.drain.time_left));

  out.family("cairn_versions_awaiting_repair", "Unpersisted versions not known to have every shard.")
      .add(health.versions_awaiting_repair);
  out.family("cairn_spare_nodes", "How many node failures the worst unpersisted version is known to survive.")
      .add(health.spare_nodes);

  out.family("cairn_open_versions", "Open versions, by what they wait for.");
  for (const Cause cause :
       {Cause::ranks, Cause::room, Cause::nodes, Cause::index, Cause::repair, Cause::lower_version})
    out.add(std::ranges::count(activity.open, cause, &OpenStatus::waiting_for),
            {{"waiting_for", name_of(cause)}});
  out.family("cairn_oldest_open_seconds", "The age of the oldest open version, or 0.")
      .add(activity.open.empty() ? 0 : seconds(activity.open.front().age));
}

void add_runs(Snapshot& out, const std::vector<RunStatus>& runs) {
  const auto each = [&](const char* name, const char* help, const auto& value_of) {
    out.family(name, help);
    for (const RunStatus& run : runs) {
      // One label that is not UTF-8 would fail the whole scrape.
      if (const std::optional value = value_of(run)) out.add(*value, {{"run", printable(run.run)}});
    }
  };
  const auto in_seconds = [](std::optional<Millis> time) {
    return time ? std::optional(seconds(*time)) : std::nullopt;
  };
  each("cairn_run_newest_committed_version", "The run's highest readable ID.",
       [](const RunStatus& run) { return run.newest_committed; });
  each("cairn_run_newest_persisted_version", "The run's highest persisted ID.",
       [](const RunStatus& run) { return run.newest_persisted; });
  each("cairn_run_last_commit_timestamp_seconds", "When the run's newest version committed.",
       [&](const RunStatus& run) {
         return run.times.decided > 0ms ? in_seconds(run.times.decided) : std::nullopt;
       });
  each("cairn_run_last_stall_seconds", "From that version's first begin to its commit.",
       [&](const RunStatus& run) { return in_seconds(between(run.times.opened, run.times.decided)); });
  each("cairn_run_oldest_unpersisted_seconds", "Since the run's oldest unpersisted version committed, or 0.",
       [](const RunStatus& run) { return seconds(run.oldest_unpersisted); });
  each("cairn_run_buffer_bytes", "The room of the run's open and unpersisted versions.",
       [](const RunStatus& run) { return run.usage.buffer_bytes; });
  each("cairn_run_archive_bytes", "What the run's readable versions store.",
       [](const RunStatus& run) { return run.usage.archive_bytes; });
}

void add_prefixes(Snapshot& out, const std::vector<PrefixUsage>& sums) {
  const auto each = [&](const char* name, const char* help, const auto& value_of) {
    out.family(name, help);
    for (const PrefixUsage& sum : sums) {
      if (const std::optional value = value_of(sum)) out.add(*value, {{"prefix", printable(sum.prefix)}});
    }
  };
  each("cairn_prefix_buffer_bytes", "The room of the runs under the prefix.",
       [](const PrefixUsage& sum) { return sum.usage.buffer_bytes; });
  each("cairn_prefix_archive_bytes", "What those runs store.",
       [](const PrefixUsage& sum) { return sum.usage.archive_bytes; });
  each("cairn_prefix_buffer_quota_bytes", "The prefix's quota in the buffer. Absent if it has none.",
       [](const PrefixUsage& sum) { return sum.buffer_quota; });
  each("cairn_prefix_archive_quota_bytes", "The prefix's quota in the archive. Absent if it has none.",
       [](const PrefixUsage& sum) { return sum.archive_quota; });
}

}  // namespace

struct Metrics::Counts {
  prometheus::Family<prometheus::Counter>& counter(const char* name, const char* help) {
    return prometheus::BuildCounter().Name(name).Help(help).Register(registry);
  }
  prometheus::Histogram& histogram(const char* name, const char* help) {
    const prometheus::Histogram::BucketBoundaries bounds{0.1, 0.3, 1,   3,   10,   30,
                                                         60,  120, 300, 600, 1200, 3600};
    return prometheus::BuildHistogram().Name(name).Help(help).Register(registry).Add({}, bounds);
  }

  prometheus::Registry registry;
  prometheus::Family<prometheus::Counter>& versions =
      counter("cairn_versions_total", "Versions that reached each state while this node was coordinator.");
  prometheus::Counter& terms =
      counter("cairn_coordinator_terms_total", "Times that this node became coordinator.").Add({});
  prometheus::Counter& bytes =
      counter("cairn_committed_stored_bytes_total", "Compressed bytes of committed versions.").Add({});
  prometheus::Counter& room_wait = counter("cairn_room_wait_seconds_total",
                                           "Time for which versions that have ended were held back for room.")
                                       .Add({});
  prometheus::Histogram& stall =
      histogram("cairn_stall_seconds", "From a version's first begin to its commit.");
  prometheus::Histogram& drain =
      histogram("cairn_persist_seconds", "From a version's commit until it is persisted.");
};

Metrics::Metrics() : counts_(std::make_unique<Counts>()) {
  // A series that appeared with its first event would hide that event from increase().
  for (const State state :
       {State::open, State::committed, State::persisted, State::aborted, State::lost, State::pruned})
    counts_->versions.Add({{"state", name_of(state)}});
}

Metrics::~Metrics() = default;

void Metrics::count(const commit::Event& event) {
  const auto* changed = std::get_if<commit::event::Changed>(&event);
  if (changed == nullptr) return;
  const commit::Record& record = changed->record;
  const VersionTimes& times = record.times;
  const auto observe = [](prometheus::Histogram& histogram, std::optional<Millis> time) {
    if (time) histogram.Observe(seconds(*time));
  };
  counts_->versions.Add({{"state", name_of(record.state)}}).Increment();
  if (record.state == State::committed || record.state == State::aborted)
    counts_->room_wait.Increment(seconds(times.room_wait));
  if (record.state == State::committed) {
    counts_->bytes.Increment(static_cast<double>(record.totals.stored_bytes));
    observe(counts_->stall, between(times.opened, times.decided));
  }
  if (record.state == State::persisted) observe(counts_->drain, between(times.decided, times.persisted));
}

void Metrics::count_term() { counts_->terms.Increment(); }

std::string Metrics::render(const protocol::NodeReport& node, const commit::Health* cluster,
                            const commit::ClusterMap& map) const {
  Snapshot out{counts_->registry.Collect()};
  add_node(out, node, cluster != nullptr && cluster->needs_recovery);
  out.family("cairn_coordinator", "1 if this node is the coordinator, and so gives the cluster's metrics.")
      .add(cluster != nullptr);
  if (cluster != nullptr) {
    add_cluster(out, *cluster, map);
    add_runs(out, cluster->activity.runs);
    add_prefixes(out, cluster->activity.prefixes);
  }
  const prometheus::Serializer& serializer = prometheus::TextSerializer();
  return serializer.Serialize(out.families);
}

}  // namespace cairn::monitor
