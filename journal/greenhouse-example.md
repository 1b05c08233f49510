# The greenhouse example

The demo must build real results from sensor events with nothing but the binary, and the tutorial must stay true.

## Where the jobs' code lives

| Option | Verdict |
| --- | --- |
| Scripts in the checkout | Absent after `go install`; need an interpreter. |
| The absolute path of the running binary in the job definition | The definition is an event and outlives the path: `go run` may use another one at the next start. |
| `[realmlog, greenhouse, JOB]`, which a worker resolves to its own executable | Chosen. The cost is an example command in the product's binary. |

## How a rollup finds its readings

These were compared on paper; only the last was built.

- By commit time: wrong. History is committed long after it was measured, as is a real sensor's buffer.
- One stream per sensor and a binary search on `measured_at`: silently misses a reading appended out of order.
- One stream per sensor and hour, `sensor/HOUR/SENSOR`: one prefix replay, in any order. It also makes the simulator
  resumable, because it continues each stream after its last reading.

An hour that has not ended, or has no readings, fails. A built partition is never rebuilt without a taint, so a partial
rollup would be a permanent wrong answer.

Hourly schedules show nothing during a short cut. An accelerated clock would have disagreed with cron and commit times,
so the demo adds a job with a 10 s schedule instead. On a loaded machine, a site of a three-realm fleet scheduled its
forecast, after 24 rollups, about 1 s after the fleet was ready.

## What writing the tutorial found

No wrong result. These were awkward and were changed: a failed partition's log needed a copied run ID (now `partition
logs`); `want why` did not say that a run on a dead worker had never started; a taint preview at headquarters omitted
its own reports; an output that a cut-off site had built was reported only as missing.

The test compares the documented output lines, including the computed yields. It repeats read-only queries until they
match, because job imports and taint cascades are asynchronous, and runs every other command once.
