#!/usr/bin/env bash
# Usage: measure.sh OUTPUT_DIRECTORY [FLAGS of `realmlog bench catchup`]. journal/replay-one-machine.md has the results.
# It uses six cores from FIRST_CORE, and realmlog and a python3 with pyarrow from PATH. CERT_DIR enables TLS.
# CONSUMER_BINARY replaces the binary of the following consumer.
set -euo pipefail
output_directory=$1
shift
mkdir -p "$output_directory"
first_core=${FIRST_CORE:-0}
node_cores=$first_core-$((first_core + 2)) reader_cores=$((first_core + 3))-$((first_core + 4)) append_core=$((first_core + 5))
flags=(--hq-hosts 127.0.0.1,127.0.0.1,127.0.0.1 --hq-base-port 7900 --hq-node-cores 2 --node-cores 2 --sites 4 --nodes 1 --events 100000 --batch-events 1000
	--consumers 1 --rate 100 --hq-rate 200 --warmup 1s --baseline 2s --steady-state 1s --timeout 70s --data-dir "$output_directory" "$@")
scheme=http
if [ -n "${CERT_DIR:-}" ]; then
	scheme=https
	flags+=(--tls --cert-dir "$CERT_DIR")
fi
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT

for number in 1 2 3; do
	taskset -c "$node_cores" realmlog bench catchup hq-node --node-number $number "${flags[@]}" >"$output_directory/node-$number.json" &
done
role_ids=()
for number in 1 2 3 4; do
	taskset -c "$first_core-$append_core" realmlog bench catchup site --site-number $number "${flags[@]}" >"$output_directory/part-site-$number.json" &
	role_ids+=($!)
done
taskset -c "$append_core" realmlog bench catchup hq-load "${flags[@]}" >"$output_directory/part-hq.json" &
role_ids+=($!)
taskset -c "$reader_cores" "${CONSUMER_BINARY:-realmlog}" bench catchup consumers "${flags[@]}" >"$output_directory/part-consumer.json" &
role_ids+=($!)
for role_id in "${role_ids[@]}"; do wait "$role_id"; done
realmlog bench catchup merge "$output_directory"/part-*.json >"$output_directory/catchup.json"

if [ $scheme = https ]; then export REALMLOG_CA=$CERT_DIR/ca.crt REALMLOG_TOKEN_FILE=$CERT_DIR/admin.token; fi
endpoint=(--endpoint 127.0.0.1:7900)
follower=$(realmlog status "${endpoint[@]}" --json | jq -r '.leader as $leader | [.members[] | select(.name != $leader)][0].http_address')
taskset -c "$reader_cores" python3 "$(dirname "$0")/read_arrow.py" "$scheme://$follower" 400000 >"$output_directory/python.json"

measure_appends() {
	taskset -c "$append_core" realmlog bench append "${endpoint[@]}" --rate 400 --warmup 500ms --duration 3s >"$output_directory/append-$1.json"
}
measure_interference() {
	local name=$1 prefix=$2 digest append_id
	digest=$(jq -r --arg prefix "$prefix" '.digests[$prefix]' "$output_directory/catchup.json")
	measure_appends "$name" &
	append_id=$!
	while kill -0 $append_id 2>/dev/null; do
		taskset -c "$reader_cores" realmlog bench replay "${endpoint[@]}" --stored-digest "$digest" --stream-prefix "$prefix" --consumers 20 --reuse-buffers
	done >"$output_directory/replays-$name.json"
	wait $append_id
}
measure_interference filtered 'site-*/sensor-0001'
measure_appends idle
measure_interference full ''
