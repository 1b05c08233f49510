# The site appends and builds while headquarters is down. Headquarters then replays the same events.
for host in 10.0.0.1{1,2,3,4,5}; do run_systemctl "$host" stop realmlog; done
realmlog --endpoint "$site_endpoints" --token-file sensors.token greenhouse simulate site-01 --from 2025-06-02
call_site want create site-01/rollup/2025-06-02T09 --wait
call_site partition cat site-01/rollup/2025-06-02T09 > site.output
call_site replay --realm site-01 --json > site.events

for host in 10.0.0.1{1,2,3,4,5}; do run_systemctl "$host" start realmlog; done
call_hq replay --realm site-01 --json --follow --limit "$(wc -l < site.events)" > hq.events
call_hq partition cat site-01/rollup/2025-06-02T09 > hq.output
