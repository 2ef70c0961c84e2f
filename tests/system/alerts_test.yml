# For `promtool test rules`: every example alert fires on its trouble, and none on a healthy cluster's failover.
rule_files: [../../examples/prometheus/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="cairn",instance="a"}', values: 1x30 0 1x40}
      - {series: 'up{job="cairn",instance="b"}', values: 1x72}
      - {series: 'cairn_coordinator{job="cairn",instance="a"}', values: 1x30 stale 0x40}
      - {series: 'cairn_coordinator{job="cairn",instance="b"}', values: 0x30 1x41}
      - {series: 'cairn_coordinator_terms_total{job="cairn",instance="b"}', values: 0x30 1x41}
      - {series: 'cairn_versions_awaiting_repair{job="cairn",instance="b"}', values: _x31 2 0x40}
      - {series: 'cairn_spare_nodes{job="cairn",instance="b"}', values: _x31 1 2x40}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[70m])', eval_time: 70m, exp_samples: []}
  - interval: 1m
    input_series:
      - {series: 'up{job="cairn",instance="a"}', values: 0x40}
      - {series: 'cairn_node_needs_operator{job="cairn",instance="b"}', values: 1x40}
      - {series: 'cairn_node_lost_disks{job="cairn",instance="b"}', values: 1x40}
      - {series: 'cairn_node_catalog_full_strength{job="cairn",instance="b"}', values: 0x40}
      - {series: 'cairn_spare_nodes{job="cairn",instance="b"}', values: 0x40}
      - {series: 'cairn_versions_awaiting_repair{job="cairn",instance="b"}', values: 1x40}
      - {series: 'cairn_archive_fault{job="cairn",instance="b"}', values: 1x40}
      - {series: 'cairn_drain_stalled{job="cairn",instance="b"}', values: 1x40}
      - {series: 'cairn_run_oldest_unpersisted_seconds{job="cairn",instance="b",run="r"}', values: 3000+60x40}
      - {series: 'cairn_open_versions{job="cairn",instance="b",waiting_for="room"}', values: 1x40}
      - {series: 'cairn_versions_total{job="cairn",instance="b",state="aborted"}', values: 0+1x40}
      - {series: 'cairn_coordinator_terms_total{job="cairn",instance="b"}', values: 0+1x40}
    promql_expr_test:
      - expr: 'count(count by (alertname) (ALERTS{alertstate="firing"}))'
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 13}]
