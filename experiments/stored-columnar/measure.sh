#!/bin/bash
# Usage: measure.sh BINARY CORPUS. Runs four measurements side by side, each on 8 of 32 cores.
set -euo pipefail
binary=$1 corpus=$2
measure_catchup() { # NAME CORES FLAGS...
	taskset -c "$2" "$binary" bench catchup --sites 1 --nodes 1 --hq-nodes 1 --node-cores 4 --hq-node-cores 4 --baseline 5s --steady-state 1s "${@:3}" 2>/dev/null |
		jq -c --arg name "$1" '{$name, seconds: .catchup_seconds, bytes: .uplink_bytes_per_event, utilization: .link_utilization,
			site_p99_ms: [.worst_site.p99_before_ms, .worst_site.p99_during_ms]}'
}
measure_replay() { # NAME CORES FLAGS...
	taskset -c "$2" "$binary" bench replay --nodes 1 --node-cores 4 --events 1000000 --stream-reads 200 "${@:3}" 2>/dev/null |
		jq -c --arg name "$1" '{$name, append_rate: .history_events_per_second, replay_rate: .merged.events_per_second,
			stream_read_ms: [.stream_reads.p50_ms, .stream_reads.p99_ms], bytes: .disk.block_bytes_per_event}'
}
measure_catchup 10mbit 0-7 --events 400000 --link-mbit-s 10 --rtt 100ms &
measure_catchup 50mbit 8-15 --events 1500000 --link-mbit-s 50 --rtt 100ms &
measure_catchup uncapped 16-23 --events 1500000 &
measure_replay replay 24-31 --corpus "$corpus" --spread --skew 0
for process in $(jobs -p); do wait "$process"; done
