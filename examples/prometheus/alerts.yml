# Example alerts. The coordinator alone gives the cluster's series, so most rules drop `instance`: an alert then
# lasts through a failover. Fit the thresholds in seconds to your checkpoint period.
groups:
  - name: cairn
    rules:
      - alert: CairnUnavailable
        expr: max by (job) (cairn_coordinator or up{job="cairn"} * 0) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node is the coordinator, so nothing can commit. See `cairn status`.
      - alert: CairnNodeDown
        expr: up{job="cairn"} == 0 or cairn_node_serving == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not serving."
      - alert: CairnNodeNeedsOperator
        expr: cairn_node_needs_operator == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a problem that will not pass by itself. See `cairn status`."
      - alert: CairnDiskLost
        expr: cairn_node_lost_disks > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost a disk."
      - alert: CairnCatalogWeak
        expr: min by (job) (cairn_node_catalog_full_strength) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The catalog lacks a member.
      - alert: CairnUnprotectedData
        expr: min by (job) (cairn_spare_nodes) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: One more node failure would lose a committed version.
      - alert: CairnRepairLags
        expr: max by (job) (cairn_versions_awaiting_repair) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Unpersisted versions have lacked shards for 15 minutes.
      - alert: CairnDrainStalled
        expr: max by (job) (cairn_drain_stalled) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Nothing reaches the archive, so the buffer will fill. See `cairn status`.
      - alert: CairnArchiveFault
        expr: max by (job) (cairn_archive_fault) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The archive does not answer, or has lost data. See `cairn status`.
      - alert: CairnPersistLags
        expr: max by (job, run) (cairn_run_oldest_unpersisted_seconds) > 3600
        labels: {severity: warning}
        annotations:
          summary: "A version of {{ $labels.run }} has been in the buffer alone for over an hour."
      - alert: CairnWaitingForRoom
        expr: max by (job) (cairn_open_versions{waiting_for="room"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Checkpoints are stalling because the buffer is full.
      - alert: CairnVersionsAborted
        expr: sum by (job) (increase(cairn_versions_total{state="aborted"}[30m])) > 2
        labels: {severity: warning}
        annotations:
          summary: Several versions were aborted. The log's abort events say why.
      - alert: CairnCoordinatorFlapping
        expr: sum by (job) (increase(cairn_coordinator_terms_total[30m])) > 5
        labels: {severity: warning}
        annotations:
          summary: The coordinator keeps changing. Look at the network and the catalog's disks.
