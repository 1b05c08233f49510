# The demo adds this job so that every site has a new build every 10 seconds.
jobs:
  - name: conditions
    partition: "conditions/{time}"
    command: [realmlog, greenhouse, conditions]
    realms: ["site-*"]
    timeout: 1m
    schedule: {cron: "*/10 * * * * *", partition: "conditions/%Y-%m-%dT%H-%M-%S", offset: -20s, catch_up: 1, ttl: 5m}
