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
      - alert: RealmlogRealmDown
        expr: max by (realm) (up{job="realmlog"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No node of realm {{ $labels.realm }} answers scrapes."
      - alert: RealmlogNodeRestarting
        expr: changes(process_start_time_seconds{job="realmlog"}[30m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. Its log has the reason."
      - alert: RealmlogSiteUnavailable
        expr: max by (remote_realm) (realmlog_remote_health{state="unavailable"}) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.remote_realm }} accepts no appends. `realmlog status` has the reason."
      - alert: RealmlogSiteDegraded
        expr: max by (remote_realm, kind) (max_over_time(realmlog_remote_problem{kind!="no_majority"}[2m])) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.remote_realm }} reports {{ $labels.kind }}. `realmlog status` has the details."
      - alert: RealmlogSiteNodeRestarting
        expr: max by (remote_realm, member) (changes(realmlog_remote_start_timestamp_seconds[30m])) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} keeps restarting. Its log has the reason."
      - alert: RealmlogSiteDiskFillingUp
        expr: min by (remote_realm, member) (predict_linear(realmlog_remote_disk_free_bytes[2d], 30 * 86400)) < 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.member }} will be full within 30 days."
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
        expr: predict_linear(realmlog_disk_free_bytes[6h], 7 * 86400) < 0 or predict_linear(realmlog_disk_free_bytes[2d], 30 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 30 days."
      - alert: RealmlogDiskFullWithinAWeek
        expr: realmlog_disk_days_until_full < 7
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 7 days. A cut-off site deletes nothing."
      - alert: RealmlogArchiveFailing
        expr: max by (realm) (realmlog_archive_failing) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Realm {{ $labels.realm }} cannot write to its archive. `realmlog status` has the error."
      - alert: RealmlogRestorePointOld
        expr: realmlog_restore_point_age_seconds > 3 * realmlog_archive_interval_seconds
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A restore of realm {{ $labels.realm }} from its archive would lose more than three intervals of its own events."
      - alert: RealmlogArchiveLagging
        expr: realmlog_mirrors_archive_age_seconds > 30 * realmlog_archive_interval_seconds
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The mirrors in the archive of realm {{ $labels.realm }} are over 30 intervals old, so retention waits."
      - alert: RealmlogRetentionBlocked
        expr: realmlog_retention_blocked == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps events beyond its budget. `realmlog status` has the reason."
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
      - alert: RealmlogSegmentsUnderReplicated
        expr: realmlog_under_replicated_segments > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sees {{ $value }} segments with fewer than three copies."
      - alert: RealmlogAppendsDiscarded
        expr: realmlog_discarded_appends > 0
        labels: {severity: critical}
        annotations:
          summary: "The log lacks appends that {{ $labels.instance }} may have acknowledged. Run `realmlog discarded list` there."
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
      - alert: RealmlogStandbyLagging
        expr: min by (realm) (realmlog_standby_lag_seconds) > 30
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The standby is {{ $value }} s behind. A promotion would lose that period of headquarters' own events."
      - alert: RealmlogStandbyUnlinked
        expr: max by (realm) (realmlog_standby_linked) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Realm {{ $labels.realm }} has no link to the other data centre, so sites delete nothing."
      - alert: RealmlogFenced
        expr: max by (realm) (realmlog_fenced) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Realm {{ $labels.realm }} is fenced and accepts no appends. Complete the promotion of its standby."
      - alert: RealmlogEventsSuperseded
        expr: max by (realm) (delta(realmlog_superseded_events[1d])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A promotion has left out events that headquarters had acknowledged. `realmlog status` at the standby names them."
      - alert: RealmlogMirrorForked
        expr: max by (realm, remote_realm) (realmlog_mirror_forked) == 1
        labels: {severity: critical}
        annotations:
          summary: "The history of {{ $labels.remote_realm }} conflicts with its mirror in {{ $labels.realm }}."
      - alert: RealmlogHistoryRejected
        expr: max by (realm, remote_realm) (realmlog_link_history_rejected) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.remote_realm }} takes no events of {{ $labels.realm }}, because it mirrors another history."
      - alert: RealmlogCertificateExpiring
        expr: realmlog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
      - alert: RealmlogClockWrong
        expr: max by (realm) (abs(realmlog_clock_system_offset_seconds)) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The system clocks of realm {{ $labels.realm }} differ from its realm clock. Check their time source."
      - alert: RealmlogWorkerQuarantined
        expr: max by (realm) (realmlog_build_workers{state="quarantined"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Jobs fail on a worker of realm {{ $labels.realm }} and succeed on others. `realmlog worker list` shows the reason."
      - alert: RealmlogWorkerLost
        expr: max by (realm) (realmlog_build_workers{state="lost"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Realm {{ $labels.realm }} has lost a worker."
      - alert: RealmlogBuildFailed
        expr: max by (realm) (realmlog_build_failed_wants) > 0
        labels: {severity: warning}
        annotations:
          summary: "A build of realm {{ $labels.realm }} has failed. See `realmlog want list --state failed`."
      - alert: RealmlogWantStalled
        expr: max by (realm) (realmlog_build_oldest_want_age_seconds) > 86400
        labels: {severity: warning}
        annotations:
          summary: "A want in realm {{ $labels.realm }} is over a day old. The console shows its blockers."
      - alert: RealmlogGroupLagging
        expr: max by (realm, group) (max_over_time(realmlog_group_lag_seconds[2m])) > 300
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Consumer group {{ $labels.group }} of realm {{ $labels.realm }} is behind. `realmlog group show` names the member."
      - alert: RealmlogGroupNeedsReset
        expr: max by (realm, group) (realmlog_group_needs_reset) == 1
        labels: {severity: warning}
        annotations:
          summary: "A restore has stopped consumer group {{ $labels.group }} of realm {{ $labels.realm }}. `realmlog group show` has the lost range."
