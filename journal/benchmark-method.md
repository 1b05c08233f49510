# How the benchmarks generate load and verify it

All figures were taken on a 32-vCPU virtual machine that other jobs kept busy (load average 30 to 260).

## Verifying 200 million events

A record per event needs gigabytes. A running hash in position order needs a reorder buffer, which one slow retry makes
unbounded. Chosen: per stream, the count and sum of event hashes that include position and version. It takes 16 bytes
per stream, ignores the order of acknowledgements, and names the stream that differs. It needs every outcome to be
known, so the generator retries an unknown one until it is acknowledged. A test plants eleven kinds of wrong answer and
requires each of the four kinds of read to detect each.

## Cost of the generator

Generating and recording a batched event costs 1.4 to 1.7 µs (2.0 to 2.3 million events/s on four cores). A real realm
took only 180,000 to 270,000 events/s: the leader's apply goroutine was saturated, so the nodes bound the time to build
a backlog. A single append costs the generator and the Go client together 10 to 15 µs, about half each.

| Closed loop against a driver that does nothing, 8 cores | Appends/s |
| --- | --- |
| One mutex around the latency histogram | 0.90 million |
| Up to eight shards, taken with `TryLock` | 2.1 to 2.2 million |

A first version of that microbenchmark called `runtime.Gosched` in the driver. It stayed at 0.5 million/s with either
histogram and any core count, and so hid the gain. Lowering the generator's `GOMAXPROCS` from 32 to 4 saved only about
10% of its CPU time, and was dropped.

Open-loop ticks come from a `timerfd`. An idle Go process sleeps in `epoll_wait` with millisecond resolution, and that
error would count as latency. The difference was not measured.

## Do batches flatter the bytes per event?

A multi-stream append groups its events by stream and gives them one commit time. The guess was a gain of a byte or more.

| Events per append | 1 | 100 | 10,000 |
| --- | --- | --- | --- |
| Uplink bytes per event, 200,000 events | 29.49 | 29.52 | 28.11 |

So the default is 100. Single appends at full speed still share Raft entries, so a backlog that really grew at 750/s
has more distinct commit times than any of these.

## Catch-up

- **One machine or many.** Roles synchronize only through a stream at headquarters, also inside one process, so there
  is one implementation. A fixed heal time alone would make the operator guess how long the backlog takes.
- **The baseline** of the gate is taken just before the heal, with the uplinks cut. That is stricter than a baseline with
  live shipping, which is reported as the value after.
- **Freshness** was first measured from the end of the catch-up and gave a p99 of 1.7 s on 2 Mbit/s. Live events had
  queued behind the backlog. The steady state now begins once the lag stops shrinking.

## Mistakes in the first version

- Subscribers shared the writers' connection. With 1,000 of them the append p50 was 1,196 ms; with their own, 68 ms.
- An overloaded open loop reported 2.8 million failures that looked like refusals, but also counted appends that the
  generator never sent. Those are now counted separately.
- A dispatcher that lagged put warmup appends into the measured phase. The phase now follows the scheduled time.
- It also omitted appends that were due but not dispatched at the end: 310,000 of 900,000 at 300,000/s. They are now
  sent, and the dispatcher's lag is reported.
- The bound of 50,000 appends in flight was below a node's admission limit, so overload could never cause a refusal.
