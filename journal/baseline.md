# Baseline

The tag `baseline` is commit f738c84f85fc43a62c6aaa7193b2931bb8d54740. It adds only documents to
b496ab5cbc320e10e7992ba68c0b6cef3216d074, which built the measured binary. It is the first commit on which the main
job, the demo and the benchmarks all ran. It already has the block encoding and the sorted-run indexes, so it is not a slow
first draft, and ratios against it are modest.

Command, on 46 virtual machines (8 cores per site and per node of headquarters, about 3 ms apart, traffic through
user-space tunnels), with the roles `hq-node`, `site`, `hq-load` and `merge`:

    realmlog bench catchup ROLE --hq-hosts H1,H2,H3,H4,H5 --sites 40 --events 5000000 --runs 200

One run, the first at this size. Nodes of headquarters peaked at 735–873 MiB. The gate failed on both p99 ratios.

```json
{"benchmark":"catchup","verified_events":204129072,"options":{"sites":40,"seed":1,"streams":50000,"skew":1.1,"payload_bytes":0,"incompressible":false,"events":5000000,"batch_events":100,"rate":750,"hq_rate":200,"forwarded_rate":5,"site_skew":0.5,"link_mbit_s":0,"rtt":"0s","runs":200,"workers":20,"warmup":"3s","baseline":"10s","steady_state":"5s","fault_delay":"3s"},"site_servers":{"cpu_seconds":12347.23,"max_rss_bytes":384663552,"max_open_files":68},"hq_servers":null,"hq_disk":null,"worst_site":{"p99_before_ms":16.13,"p99_during_ms":19.2,"p99_after_ms":19.07,"p99_ratio":8.889,"max_during_ms":44.03,"failed_count":0},"hq":{"p99_before_ms":9.98,"p99_during_ms":46.08,"p99_after_ms":18.82,"p99_ratio":4.617,"max_during_ms":92.67,"failed_count":0},"resume_seconds":0.754,"forwarded_p99_ms":80.38,"forwarded_failed_count":0,"freshness_p99_ms":159.74,"live_bytes_per_event":46.623,"injected_faults":0,"elections":0,"live_runs":8000,"lost_leases":0,"gate_violations":["worst_site: p99 ratio above 2","hq: p99 ratio above 2"],"gate_holds":false,"backlog_events":200468127,"fastest_site_seconds":51.957,"uplink_bytes_per_event":30.067,"events_per_second":1702720.769,"catchup_seconds":117.734}
```
