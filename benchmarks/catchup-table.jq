# Prints a result of `realmlog bench catchup` as Markdown tables: jq -rf benchmarks/catchup-table.jq result.json
def round_to($factor): . * $factor | round / $factor;
def format_row: "| " + (map(if type == "number" then round_to(100) else . // "-" end | tostring) | join(" | ")) + " |";
def format_header: format_row, (map("---") | format_row);

"\(.backlog_events) events in \(.catchup_seconds) s; link time \(.link_seconds) s; deadline ratio \(.deadline_ratio); \(.uplink_bytes_per_event) B per event, \(.packed_bytes_per_event) if packed; emulator load \(.emulator_load)",
"Append p99 at headquarters \(.hq.p99_before_ms) -> \(.hq.p99_during_ms) ms; \(.elections) elections; want p99 \(.wants_before.p99_ms) -> \(.wants_during.p99_ms) ms",
"Lag p50 \(.lag.p50_ms) ms, p99 \(.lag.p99_ms) ms; merged replay \(.merged_replay_events_per_second) events/s, \(.compact_replay_events_per_second) with compact tokens; \(.verified_events) events verified",
"",
(["Phase", "Sites", "50%, s", "90%, s", "Last, s"] | format_header),
(.phases | to_entries[] | [.key, .value[]] | format_row),
"",
(["Mean delay of a site, s", "Reconnect", "Link", "Credit", "Commit"] | format_header),
(["first 90%", .tail.other_delays[]] | format_row),
(["last 10%", .tail.tail_delays[]] | format_row),
(.tail.slowest[:3][] | ["\(.realm) at \(.hq_node), primary \(.primary): \(.backlog_events) events, \(.transfers) transfers", .delays[]] | format_row),
"",
(["Node of headquarters", "s", "All cores", "Computing", "Kernel", "Run queue", "Disk blocked", "Written, MB/s", "Machine busy", "Stolen", "Flushes/s", "Sent, MB/s", "RSS, MiB", "Files"] | format_header),
(.hq_load | to_entries[] | .key as $period | .value as $load | ("mean", "max") as $statistic | $load[$statistic]
  | ["\($period), \($statistic)", $load.seconds, $load.cores, .computing, .kernel, .run_queue, .disk_blocked, .written_mb,
     .machine_busy, .machine_stolen, .machine_flushes, .machine_sent_mb, .rss_mib, .open_files] | format_row),
"",
"Primaries of the last 10%: \(.tail.primaries)",
"GB per node: \(.hq_node_bytes // {} | map_values(. / 1e9 | round_to(10)))",
(.hq_load | to_entries[] | select(.value.archive_requests_per_day) | "Archive requests per day, \(.key): \(.value.archive_requests_per_day)"),
(.hq_load | to_entries[] | select(.value.waits) | "Transfers, \(.key): \(.value.waits)")
