# What delays live appends during a catch-up

Problem: `realmlog bench catchup --sites 8 --events 1000000` gave 0.4 to 1.4 million events/s, depending on the baseline that
the pacer had learned, and the p99 at headquarters still rose 2.3 to 3.2 times. The goal was 3 million/s within twice the p99.
**It is missed on one host.** A fixed rate gave 3.2 million/s at 2.5 to 2.9 times the p99, and 2.3 million/s at 2.0 to 2.1 times.

Unless stated, figures are single runs of that command with `--warmup 1s --baseline 3s` on a 32-vCPU virtual machine that ran
nothing else. Its host was shared, and in some series contended. A fixed rate replaced the pacer, so that designs compare at equal load.
Compare figures only within a table. The switches are in `experiments/catch-up-interference`.

## Finding the causes

The first suspect was the disk. Alone, it is not: ten writers that sync 400 bytes had these p99 values beside five bulk writers.

| Bulk MB/s | 0 | 200 | 500 | 900 | 1,330, the maximum |
| --- | --- | --- | --- | --- | --- |
| Sync p99, ms | 0.92 | 1.15 | 1.35 | 2.5 | 2.8 |

At 500 MB/s, writeback units of 64 KiB or 1 MiB, `fallocate` and `O_DIRECT` all gave 1.3 to 1.6 ms, so none was built.

Sites slowed as much as headquarters although they only send, so the cause had to be in the machine. A probe process then
timed a sync and a 1 ms sleep during the benchmark. The maxima are per quarter second.

| | Idle vCPUs | Disk requests/s | Mean sync, ms | Latest wakeup, ms |
| --- | --- | --- | --- | --- |
| One-node sites, before | 25 | 18,000 | 0.5 | 0.4–0.5 |
| Transfers at 110 MB/s, no indexing | 17 | 19,000 | 1.1 | 2.8–4.0 |
| No transfers, one indexing thread per node | 17–19 | 19,000 | 0.5 | 5.2–6.2 |
| Five-node sites, before | 11 | 44,000 | 1.8 | 0.9–2.8 |
| Transfers and indexing | 5 | 33,000 | 2.0–4.1 | 6.0–12.3 |

1. **The kernel's scheduler.** With 17 idle vCPUs, five computing threads delay a wakeup by 6 ms. That is a time slice plus a
   timer tick: the woken thread is queued behind a computing one. Why the kernel selects no idle vCPU was not examined.
2. **The shared disk.** 45 WALs keep it busy before the catch-up starts. Five replicas at 3 million events/s add 450 MB/s, a third
   of its maximum. With the data on tmpfs, the p99 went from 2.8 to 7.9 ms instead of from 5.5 to 16–21.

## Changes, each by itself

**Indexing behind the data.** A receiver verified and indexed on one goroutine, which limited each origin.

| At a limit of 120 MB/s, two runs each | Million events/s | p50, ms; 3.3 before | p99, ms; 5–8 before |
| --- | --- | --- | --- |
| Indexing in the transfer | 2.00, 2.61 | 11.3, 8.3 | 34, 23 |
| The same with `runtime.Gosched` for each group of blocks | 2.64, 2.64 | 11.1, 7.8 | 40, 23 |
| One indexer per node, concurrently (chosen) | 3.33, 3.25 | 8.3, 7.3 | 23, 29 |
| Indexing only after the transfers | 3.23, 3.37 | 5.6, 6.0 | 20, 17 |
| The same at a limit of 200 MB/s | 3.98, 4.21 | 5.9, 6.7 | 20, 21 |

Indexing afterwards looks best here. At 200 million events it would read 6 GB from the disk again, and a query over all realms would wait
for over a minute. So the lag is bounded at 4 million events; beyond it, transfers index again. The scheduler reads three streams of every mirror,
which made the leader index under the scheduler's lock. It now skips a mirror whose index is behind.

**`sched_yield` after each block and every few index pages.**

| p99 at headquarters, ms, at 110 MB/s | Without | With |
| --- | --- | --- |
| One-node sites, only indexing; 2.9 before | 8.6 | 3.5 |
| One-node sites, only transfers | 9.3 | 8.0 |
| Five-node sites, indexing in the transfer, contended host | 41 | 24 |

Adding `runtime.Gosched` gave 3.4 and 7.8 ms in the first two rows, so Go's network poller, the first guess, is not the cause. A time slice of 100 µs
for all threads instead (`sched_setattr`) gave 6.1 and 15 ms.

The first version starved beside a CPU-bound process, because each yield lost a whole slice: indexing 20 million keys had not ended after 40 s,
instead of 7 s. Yields are now skipped for a while after a long one, and it takes 8.7 s.

**One unit of mirror writeback at a time.** Concurrent transfers put several units of 256 KiB in front of a WAL sync.

| p99 at headquarters, ms; 3.4–4.2 before | Without | With |
| --- | --- | --- |
| 75 MB/s: 2.3 million events/s | 14.0, 8.8 | 8.4, 7.2 |
| 110 MB/s: 3.2 million events/s | 16.8, 10.9 | 11.8, 8.6 |

Waiting for a writeback consumes its error, which a later fsync on a new descriptor would not report. So `vfs` keeps it. The cost: a disk
that needs 5 ms for one unit limits a node to 50 MB/s.

## The pacer

It compared a mean with a baseline, started at 8 MiB/s, and could correct a low baseline only at that rate, with a time constant of 10 s. Each site paced its sending
by the same rule, and a finished transfer kept its share for 2 s. Now:

- The leader counts commits above 1.7 times the baseline's p95, and holds their share at 2%. A step lowers the rate by at most 10%, or by 30% if most commits are far too slow.
- When the rate has halved, it almost stops for a second and measures the baseline again. In the model of `pacer_test.go`, a missing baseline,
  or one of a sixth of the true value, changes the mean rate of a minute by less than 20%.
- It starts at 6 MiB/s per core. 200 commits per second cannot show a tail within a catch-up of three seconds.
- A sent byte counts a quarter.

## Results with the pacer

The host was heavily contended in both series: the vCPUs waited 110 to 770 s for it per pair of runs, against 0.4 to 18 s in the writeback table.
Both precede the 30% decrease, which was tested only in the model. Indexes were complete within 0.21 s after the catch-up in each run.

| First series, alternating | Million events/s | p99 ratio at headquarters | At the worst site |
| --- | --- | --- | --- |
| 5a41a3a, before these and unrelated changes | 0.52, 0.54, 0.43 | 2.55, 2.50, 2.19 | 2.06, 2.08, 2.05 |
| All changes | 1.79, 1.11, 0.95 | 2.86, 5.18, 4.15 | 2.93, 3.90, 3.34 |
| With only 1 s of load before the heal, as in the peer comparison | 1.71, 1.56, 1.25 | 3.19, 1.97, 5.32 | 2.28, 1.71, 5.30 |
| 4 × 2 million; `--tls`; `--sync-delay 10ms` | 1.55; 1.13; 1.51 | 2.50; 2.04; 2.70 | 2.51; 2.07; 1.21 |

| Second series | Million events/s | p99 ratio at headquarters | At the worst site |
| --- | --- | --- | --- |
| All changes | 1.40, 1.42, 1.00 | 2.00, 2.44, 2.24 | 1.51, 2.22, 1.74 |
| Yields never skipped | 1.29, 1.26, 1.01 | 2.02, 1.71, 1.90 | 1.71, 1.49, 1.61 |
| 40 one-node sites × 300,000; p99 of 69 ms | 1.52 | 2.69 | 1.98 |
| One site × 4 million | 0.55 | 2.21 | 1.77 |
| Four cores per node | 0.62 | 1.62 | 1.56 |
| 10 Mbit/s and 100 ms; 96% of the link | 0.25 | 2.07 | 1.79 |
| `--tls`; `--sync-delay 10ms` | 1.09; 1.13 | 3.02; 2.62 | 2.38; 1.29 |

In the calmer series of the writeback table, a threshold of 1.8 times the p95 plus 1 ms gave 1.95 and 2.43 million/s at ratios of 3.21 and 2.16,
so it was lowered.

## Longer runs, and the size of a turn

Every run above ended within seconds, before the feedback had settled. With `--events 4000000 --baseline 10s`, two of three runs sank
to the minimum rate after 18 s and stayed there. At 0.28 million events/s the p99 at headquarters was still 8–12 ms, against
10–15 ms at 1.9 million. So slowing down cost a factor of six and protected little.

The likely cause, not traced: a transfer's turn was 256 KiB, or 8,700 events. The five nodes process it at once, for several milliseconds.
Even the minimum rate has 32 turns per second, so far more than 2% of the commits meet one.

| Design | Million events/s | p99 ratio at headquarters | At the worst site | vCPU wait, s |
| --- | --- | --- | --- | --- |
| Turns of 256 KiB, b5ffb00, on another machine | 0.56, 0.57, 1.51 | 3.17, 2.43, 2.84 | 2.93, 2.57, 2.98 | 171, 18, 59 |
| Turns of 32 KiB (chosen) | 1.46, 1.70, 1.83 | 2.40, 2.17, 2.21 | 2.24, 2.36, 2.51 | 11, 4, 7 |
| 256 KiB; the tail at the minimum rate becomes the reference | 1.57, 1.42, 2.28 | 2.40, 5.71, 2.27 | 1.83, 5.71, 2.36 | 332, 65, 2 |

The last two rows alternated. The evidence is weak: small turns met only a calm host, and the last row's calm run was the fastest of all,
with no sign that its rule applied. Small turns were chosen because they keep the latency target, which the other design gives up for the rest of
a catch-up. It is `minimum-rate-tail.patch`. No run passed the gate. Live shipping alone, after the catch-up, gave ratios of 1.2–1.8 with small turns.

A burst of two small turns would cap a node near 60 MiB/s, because short sleeps last 1 ms. The burst is now 5 ms of the rate.

A later count contradicts that explanation. A transfer stores a read of up to 256 KiB and takes its turns afterwards, so a turn does not bound the work done
at once: the median byte is in a file write of 76 kB. Limiting reads from a link to one turn gave 0.26, 0.25, 0.31 and 0.28 million events/s against 0.31, 0.36, 0.32 and 0.26,
with no better p99, and was not kept. Each pair ran simultaneously, with four one-node sites, on a heavily loaded machine and near the minimum rate, so this evidence is weak too.

## Slow commits that the catch-up does not cause

A full-size run with TLS on one saturated host took 370 s. In a trace of a smaller run, about 1.5% of the commits were slow in probes, 2.0% at 28 MB/s and 2.2% at
12 MB/s. So the rate drifted to the minimum and protected nothing. Probes could not notice: a tail of under 5% does not move the p95.

The target is now 1.5% plus the share that is slow without catch-up, which counts as at least 0.5%. The figures are from the model of `pacer_test.go`, not from
real nodes: the mean MiB/s of two minutes over 40 seeds, with a median latency of 3 ms that doubles at 100 MiB/s. A stalled commit takes five times as long.

| The share is measured | No stalls | 2% stall | 3% | 3%, from the heal on | Median of 30 ms, log-normal with σ = 1 |
| --- | --- | --- | --- | --- | --- |
| Never, as before | 80 | 42 | 14 | 14 | 14 |
| Before the catch-up | 80 | 81 | 86 | 14 | 49 |
| In probes | 80 | 61 | 59 | 61 | 39 |
| In both | 80 | 82 | 87 | 60 | 49 |
| In both; probes repeat while it is above 2% (chosen) | 80 | 74 | 71 | 55 | 42 |

Without the repeats, stalls that had ended before the heal let the p99 reach 2.06 times that without stalls; with them it is 1.89 times. The cost without stalls: the p99 ratio
stays 1.67 at this capacity, and rises from 1.67 to 1.79 at a capacity of 20 MiB/s.

A probe has about 140 commits, so it can miss new stalls. With 2% from the heal on, the worst of 200 seeds had 20 MiB/s. Repeating probes below 24 MiB/s
cost a slow disk about a tenth of its rate, and below 12 MiB/s it gained nothing. Neither was kept.

The first version compared that share with one that counts a step as at least 20 commits. With one commit per step, even a slow one stayed below
the target: 4% of unrelated stalls raised the model's rate from 111 to 149 MiB/s (30 s, 40 seeds). With one denominator for both shares it is 113.
With two commits per step, the rate is 100 without stalls and fell only from 144 to 128. With 20 or more, nothing changed.

The opposite error remains; the next section has an attempt to correct it. If a stall just before the heal covers over 5% of the baseline's commits, the baseline is too high and no probe corrects it.
In the model, the p99 then rises 3.6 times.

On that host, the full-size run then took 288 and 280 s. The p99 at headquarters was 86 and 92 ms, against 31 ms in the one run before.
Many other changes lie between them, so neither the gain nor that cost is attributed. In the first run, the median second had a p99 of 14 ms until second 230.
The rate then rose to 3.2 million events/s for a few seconds, and most seconds had 65–116 ms until the end, also at 0.3 million/s. A probe
that met a stall could explain the rise, but not the latency afterwards. The second run had isolated slow seconds, also after the catch-up, and the
disk's mean write latency stayed at 0.2–0.6 ms. The cause was not found. Separate machines must decide whether this target is right.

## A baseline that is too high

Commits cannot be faster with the catch-up than without it. So each 200 commits of a catch-up give an upper bound of the baseline, at no cost.
If that is below 80% of the baseline, it replaces it, and a probe follows within 10 s. The figures are means over 40 seeds of the model, with a
median latency of 3 ms and one slow second before the heal.

| Quantile that is compared | None, as before | p95 | p99 |
| --- | --- | --- | --- |
| p99 ratio at a capacity of 100 MiB/s; no slow second | 1.71 | 1.71 | 1.71 |
| That second is 2; 3; 20 times as slow | 2.72; 4.09; 21.2 | 2.10; 1.85; 1.85 | 2.62; 1.85; 1.85 |
| The same at 500 MiB/s | 2.72; 4.09; 21.2 | 1.67; 1.67; 1.67 | 1.67; 1.67; 1.67 |
| The same at 20 MiB/s | 3.07; 4.80; 21.2 | 3.07; 4.80; 8.9 | 3.07; 4.80; 8.9 |
| MiB/s if 5%; 7% of all commits stall | 62; 62 | 39; 45 | 62; 62 |

The p95 of 200 commits often misses frequent stalls by chance. The slow disk stays uncorrected, because the initial rate already overloads it.
A probe at the start of every catch-up would cover it, but adds a second to each; it was not built.

**Real nodes showed no gain, so it was reverted.** It is `inflated-baseline.patch`. The other changes since 340cae0 are in its column too.

| | 340cae0 | With the p99 rule |
| --- | --- | --- |
| 8 × 4 million, alternating: million events/s | 2.39, 1.79, 2.29 | 2.46, 2.06, 1.98 |
| p99 ratio at headquarters | 1.91, 2.56, 1.78 | 2.18, 2.33, 1.77 |
| Full size on one saturated host, two hours apart: seconds | 288, 280 | Over 408, 373 |
| p99 at headquarters, ms | 86, 92 | Not recorded, 96 |

I took those times for the rule's cost. That was a wrong guess: without it, a988a4a took 460 s at a p99 of 47 ms. So one pacer gave 280 to 460 s on this host,
which cannot rank two of them. Separate machines must decide.

## The slow seconds of the full-size run

Beside the run of a988a4a, one process synced 400 bytes to the same disk every 20 ms, and another only slept for 20 ms. Their figures are the maxima
of the two clock seconds that overlap a second of the benchmark.

| Seconds whose p99 at headquarters is | Count | Median p99, ms | Median of the slowest sync, ms | With a sync above 25 ms | Median of the latest wakeup, ms |
| --- | --- | --- | --- | --- | --- |
| Above 50 ms | 42 | 64 | 38 | 38 | 4.0 |
| At most 50 ms | 464 | 13 | 6 | 40 | 3.8 |

So the tail is the shared disk's, not the scheduler's. Such seconds continue after the catch-up. Which of the 105 nodes on that disk cause them, or whether its host does, was not examined.

## A leader that lags behind the watermark

The run of over 408 s failed with 22 of 40 sites replayable. For its whole retry timeout, a read at headquarters got `unavailable`: the node had
5,151,744 of a site's 5,182,149 committed events. Another site's progress line came 9 s late. The nodes' logs were not kept.

A watermark needs only a majority, which need not include the leader, and the Go client sent every retry to the leader. It now retries such a read on another node.

Why the node lagged is unknown. In the next run, a sample every 2 s never showed a node more than 2 s behind another. Two guesses:

- Copies from peers share the paced rate, and so never close a gap. Wrong: only a rebuild is paced.
- The credit window takes scheduling delays for a queue. In the link model at 1 Gbit/s and 2 ms, a jitter of 50 ms shrinks it to its minimum of 16 KiB and
  gives 0.67 MB/s, and 100 ms gives 0.36 MB/s, which is about one site's rate in that run. A minimum of 256 KiB gives 69 and 16 MB/s. This was not seen on
  real nodes, so the minimum is unchanged. It is the first thing to try on separate machines.

## Not tried

- Building each index run on one node and copying it. Every node still spends about as much CPU per event as before.
- Skipping yields only after several long ones. Never skipping had the lower ratio in two of three pairs.
- Faster redialing. The last site resumes 0.3 to 1.1 s after the heal, of the 2.7 s that 3 million/s allow here.
