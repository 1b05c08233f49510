# Apply this file once at headquarters. A command that starts with "realmlog"
# runs the worker's own executable. All times are in UTC.
jobs:
  - name: rollup
    partition: "rollup/{hour}"
    command: [realmlog, greenhouse, rollup]
    sources: [{stream_prefix: "sensor/{hour}/"}]
    rebuild_delay: 5s
    realms: ["site-*"]
    timeout: 5m
    schedule: {cron: "1 * * * *", partition: "rollup/%Y-%m-%dT%H", offset: -1h, catch_up: 24}

  - name: forecast
    partition: "forecast/{day}"
    command: [realmlog, greenhouse, forecast]
    inputs: ["rollup/{day}T{00..23}"]
    realms: ["site-*"]
    timeout: 5m
    schedule: {cron: "5 0 * * *", partition: "forecast/%Y-%m-%d", offset: -24h, catch_up: 1}

  # The report discovers its inputs at run time, so a new site needs no change here.
  - name: report
    partition: "report/{day}"
    command: [realmlog, greenhouse, report]
    realms: [hq]
    timeout: 5m
    schedule: {cron: "10 0 * * *", partition: "report/%Y-%m-%d", offset: -24h, catch_up: 1}
