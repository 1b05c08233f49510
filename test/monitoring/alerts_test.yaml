# Unit tests for promtool. In each, one target has the fault and the other must raise no alert.
rule_files: [../../deploy/prometheus/alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a dead realm is critical, and a dead node a warning
    interval: 1m
    input_series:
      - {series: 'up{job="realmlog", realm="a", instance="a-1"}', values: "0x10"}
      - {series: 'up{job="realmlog", realm="b", instance="b-1"}', values: "0x10"}
      - {series: 'up{job="realmlog", realm="b", instance="b-2"}', values: "1x10"}
    promql_expr_test:
      - expr: count by (alertname, realm) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="RealmlogRealmDown", realm="a"}', value: 1}]
  - name: faults of a scraped node
    interval: 1m
    input_series:
      - {series: 'realmlog_wal_sync_latency_seconds{realm="a"}', values: "0.5x20"}
      - {series: 'realmlog_wal_sync_latency_seconds{realm="b"}', values: "0.01x10 0.5x3 0.01x6"}
      - {series: 'process_start_time_seconds{job="realmlog", realm="a"}', values: "0+60x20"}
      - {series: 'process_start_time_seconds{job="realmlog", realm="b"}', values: "0x10 600x10"}
      - {series: 'realmlog_build_failed_wants{realm="a"}', values: "0x10 1x10"}
      - {series: 'realmlog_build_failed_wants{realm="b"}', values: "0x20"}
    promql_expr_test:
      - expr: count by (alertname, realm) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="RealmlogDiskSlow", realm="a"}', value: 1}
          - {labels: '{alertname="RealmlogNodeRestarting", realm="a"}', value: 1}
          - {labels: '{alertname="RealmlogBuildFailed", realm="a"}', value: 1}
  - name: faults that a site reports
    interval: 1m
    input_series:
      - {series: 'realmlog_remote_health{remote_realm="a", state="unavailable"}', values: "1x20"}
      - {series: 'realmlog_remote_health{remote_realm="b", state="unavailable"}', values: "0x14 1 0x4"}
      - {series: 'realmlog_remote_problem{remote_realm="a", kind="disk_slow"}', values: "1x8 stale 1x10"}
      - {series: 'realmlog_remote_problem{remote_realm="b", kind="node_unreachable"}', values: "_x12 1x8"}
      - {series: 'realmlog_remote_start_timestamp_seconds{remote_realm="a", member="a-1"}', values: "0+60x20"}
    promql_expr_test:
      - expr: count by (alertname, remote_realm) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="RealmlogSiteUnavailable", remote_realm="a"}', value: 1}
          - {labels: '{alertname="RealmlogSiteDegraded", remote_realm="a"}', value: 1}
          - {labels: '{alertname="RealmlogSiteNodeRestarting", remote_realm="a"}', value: 1}
  - name: disks that are full in 20 and in 100 days
    interval: 1m
    input_series:
      - {series: 'realmlog_disk_free_bytes{member="a"}', values: "28800-1x500"}
      - {series: 'realmlog_disk_free_bytes{member="b"}', values: "144000-1x500"}
      - {series: 'realmlog_remote_disk_free_bytes{member="a"}', values: "28800-1x500"}
      - {series: 'realmlog_remote_disk_free_bytes{member="b"}', values: "144000-1x500"}
    promql_expr_test:
      - expr: count by (alertname, member) (ALERTS{alertstate="firing"})
        eval_time: 8h
        exp_samples:
          - {labels: '{alertname="RealmlogDiskFillingUp", member="a"}', value: 1}
          - {labels: '{alertname="RealmlogSiteDiskFillingUp", member="a"}', value: 1}
