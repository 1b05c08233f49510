# Measuring the orchestrator

## Choices

- **Process start.** `RunStarted` commits before the launch, so its time would omit a commit, the supervisor and
  `exec`. The job is `date +%s%N`, and its log is read after the steady state.
- **Takeover.** `EpochStarted` does not prove that the scheduler can schedule, so the time ends when a new want is
  satisfied. It starts when a node reports that it leads, not when it is ready. Both choices overstate it.
- **Live runs** are `sleep` with one attempt: one thread each, and a retry cannot hide a lost lease. As Go processes,
  8,000 would exceed a `kernel.pid_max` of 32,768.
- **Threads.** A worker had 7.8 threads and its supervisor 7.4. The first version also gave headquarters `--workers`
  idle workers; with 800 per realm and 8,000 jobs that would be 32,300 threads. Headquarters now has none.
- **Verification** shares `runhistory` with the orchestrator's tests. It keeps only live runs and one ID per partition.

## First figures

One run each, five site nodes, on a 32-core machine with a load average of 75 to 90. None had an election or a lease expiry.

| Flags | Result |
| --- | --- |
| `--want-rate 50 --duration 10s --hq-nodes 1` | want to start p50 17 ms, p99 58 ms; the nodes used 1.5 cores |
| `--runs 0 --noop-runs 10000 --takeovers 3 --hq-nodes 1` | 1,508 runs/s; takeovers 24 to 33 ms |
| `--workers 100 --runs 1000 --sync-delay 10ms --duration 35s --hq-nodes 0` | 200 heartbeats/s; want to start p50 55 ms |
