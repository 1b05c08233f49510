# Example Prometheus rules. They need the job name realmlog and a realm label on
# each target, as in docs/monitoring.md.
groups:
  - name: realmlog
    rules:
      - alert: RealmlogNodeDown
        expr: up{job="realmlog"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: RealmlogNodeNotReady
        expr: realmlog_node_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz has the reason."
      - alert: RealmlogNoLeader
        expr: max by (realm) (realmlog_has_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Realm {{ $labels.realm }} has no leader and accepts no appends."
      - alert: RealmlogFrequentElections
        expr: max by (realm) (increase(realmlog_elections_total[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "Realm {{ $labels.realm }} changes its leader often. Check its network and disks."
      - alert: RealmlogAppendsFailing
        expr: >-
          sum by (realm) (rate(realmlog_appends_total{outcome=~"overloaded|unavailable|disk_full|outcome_unknown|internal"}[5m]))
          / sum by (realm) (rate(realmlog_appends_total[5m])) > 0.01
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of the appends in realm {{ $labels.realm }} fail."
      - alert: RealmlogAppendsSlow
        expr: histogram_quantile(0.99, sum by (realm, le) (rate(realmlog_append_duration_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of append latency in realm {{ $labels.realm }} is over 1 s."
      - alert: RealmlogDiskSlow
        expr: realmlog_wal_sync_latency_seconds > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A disk sync on {{ $labels.instance }} takes over 100 ms."
      - alert: RealmlogDiskFillingUp
        expr: predict_linear(realmlog_disk_free_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a week."
      - alert: RealmlogDiskFull
        expr: realmlog_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses appends until disk space is freed."
      - alert: RealmlogDataDamaged
        expr: realmlog_damaged_ranges > 0 or realmlog_node_damaged == 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has damaged data that its peers have not replaced."
      - alert: RealmlogDataRepaired
        expr: increase(realmlog_repaired_ranges_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has repaired damaged data. Check its disk."
      - alert: RealmlogLinkDown
        expr: max by (realm, remote_realm) (realmlog_link_connected) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Realm {{ $labels.realm }} has no link to {{ $labels.remote_realm }}."
      - alert: RealmlogBacklogGrowing
        expr: >-
          max by (realm, remote_realm) (realmlog_link_backlog_events > 100000
          and deriv(realmlog_link_backlog_events[15m]) > 0 and realmlog_link_connected == 1)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Realm {{ $labels.realm }} appends faster than its link to {{ $labels.remote_realm }} ships."
      - alert: RealmlogMirrorForked
        expr: max by (realm, remote_realm) (realmlog_mirror_forked) == 1
        labels: {severity: critical}
        annotations:
          summary: "The history of {{ $labels.remote_realm }} conflicts with its mirror in {{ $labels.realm }}."
      - alert: RealmlogCertificateExpiring
        expr: realmlog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
      - alert: RealmlogWorkerLost
        expr: max by (realm) (realmlog_build_workers{state="lost"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Realm {{ $labels.realm }} has lost a worker."
      - alert: RealmlogWantStalled
        expr: max by (realm) (realmlog_build_oldest_want_age_seconds) > 86400
        labels: {severity: warning}
        annotations:
          summary: "A want in realm {{ $labels.realm }} is over a day old. The console shows its blockers."
