# Measuring a run's silence

## Problem

A run must not expire before its worker has killed the job. A store outage must not expire every run. And a dead run must
end although the scheduler fails over more often than once per lease.

## Options

The first three were rejected by counter-example, without being built.

| Option | Counter-example |
| --- | --- |
| Compare the last heartbeat's commit time with the clock | After an outage longer than the lease, every run expires before its worker can report a finished result. |
| Restart a monotonic timer at each takeover | A failover every 20 s keeps a dead run live forever. |
| Record each silent run's silence once it passes a threshold | Failovers more frequent than the threshold record nothing. |
| A lease clock in the log | None found. |

The scheduler appends one `LeaseClockAdvanced` per fifteenth of the lease while any run is live. Its value is the monotonic
time from the acknowledgement of the previous one to its own send, capped at about one interval. The fold adds it to each
run that was already silent at the previous one. Silence is thus part of the replayable state, at the cost of one event
per 2 s whatever the count of runs.

Counting from send to send would be wrong: a heartbeat can be sent after a tick and commit before it, and the next tick
would then include time from before that heartbeat.

A new scheduler's first tick comes within 250 ms, and the delay doubles. In virtual time, with a lease of 30 s, a dead run
expired after 32 s without failovers, 36 s with one every 3 s, and 45 s with one every 300 ms.

## Idle workers

Heartbeats of 20 idle workers every 5 s would be 345,600 events a day on every uplink. So an idle worker appends nothing.
The price is that its loss shows only when it is given a run: that run waits 10 s, and uses no attempt. This timeout may be
shorter than the lease, because nothing is launched before `RunStarted` commits.

## Measurement

8,000 real processes on 20 workers in one five-node realm, with 10 ms added to each fsync, for 70 s, on a host with a load
average above 100: all succeeded, with no election. The 1,600 heartbeats per second took 6% of a core on the leader and 3% on a follower.
