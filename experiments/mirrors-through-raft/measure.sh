#!/usr/bin/env bash
# Measures variants of a patched build with `realmlog bench catchup`, one JSON line each.
# Usage: measure.sh BINARY VARIANT...
# A variant is watermarks or raft, with any of the suffixes -inline and -unpaced.
# CATCHUP_FLAGS overrides flags of the benchmark.
set -euo pipefail
binary=$1
shift
read -ra extra_flags <<<"${CATCHUP_FLAGS:-}"
for variant in "$@"; do
  environment=()
  [[ $variant == raft* ]] && environment+=(MIRROR_THROUGH_RAFT=1)
  [[ $variant == *-inline* ]] && environment+=(MIRROR_INLINE_APPLY=1)
  [[ $variant == *-unpaced* ]] && environment+=(MIRROR_UNPACED=1)
  env "${environment[@]}" "$binary" bench catchup --sites 8 --nodes 1 --events 1000000 --hq-node-cores 4 --hq-rate 750 \
    --warmup 500ms --baseline 1500ms --steady-state 1s "${extra_flags[@]}" |
    jq --compact-output --arg variant "$variant" '{
      variant: $variant, events_per_second, catchup_seconds, resume_seconds,
      hq_p99_ms: [.hq.p99_before_ms, .hq.p99_during_ms, .hq.p99_after_ms], freshness_p99_ms, elections,
      hq_cpu_seconds: .hq_servers.cpu_seconds,
      hq_rss_mb: (.hq_servers.max_rss_bytes / 1e6 | round),
      written_mb: (.hq_servers.host_written_bytes / 1e6 | round)}'
done
