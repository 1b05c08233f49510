# A follower answered a query for a want from its stale log

## Problem

`TestBuildQueriesAgreeWithTheLogUnderFaults` failed once in CI. During a partial partition, one node answered twice with the state
of a want from before a visible event. Both calls took just over a second.

## Cause

A query makes one linearizable read per realm, and stale reads after it. It counted the realm as confirmed when that read *started*.
The release returned the error of that read, so this did no harm. Fleet operations added a lookup before it, which ignored errors.
After a failed read barrier the second read was stale. The queries and cancels of wants, backfills and taints were all affected.

**Invariant:** a realm is confirmed only by a read that has passed the barrier. `query.completeRead` enforces it, whatever callers do with errors.
The lookup also returns a transient error, or an existing operation would be `not_found`.
`TestQueriesDoNotReadStaleStateAfterAFailedReadBarrier` sends 20 kinds of requests to a lagging follower whose first barriers fail.

## Found by reading

| Finding | Change |
| --- | --- |
| A query read the open taints before the partition. If the taint ended and the rebuild finished in between, the new instance was `tainted`. | The taints are read again if the partition's record is more recent. |
| The checker took a site's partition, as shown at headquarters, for the position of the mirror. An early result would have made the next correct read a violation. | Such answers bind only later ones of their kind. No run has shown this. |
| A process test required the first want after an upgrade to be confirmed, which needs answers within 5 s. | It waits for a confirmed want, and requires the new output then. |

Not changed: the `ended_at` of an operation can differ between nodes by the time of one import, because a node keeps the end that it saw first.

## One seed of the build simulation gave two traces

`TestOneSeedGivesOneTrace` failed in 15 of 450 repetitions of seed 2. The start of a run woke the scheduler, and the same action then
cut the link for a moment, to read the inputs without the uplink. A poll in that moment saw the link as down. Any action that continued after a commit had that race.
Readers are now woken only while the simulation waits, and 286 of 286 repetitions passed. No check, seed or workload has changed.

**Wrong guess:** the polls had different times. They were equal in every failed pair.

## Not fixed: no query over gRPC on a starved host

With 3 or 4 processors at a load average of 130 to 280, 2 of 7 runs of that plan had no violation, but no successful `grpc:build_query`.
The clients of single nodes connect only under load, and from an HTTP address, which takes three TLS handshakes in sequence. They kept exceeding
the 5 s of a survey. Connecting them during the setup might prevent that; it was not tried.

## An idle realm had one event more

`TestIdleRealmAppendsNothing` failed once. It counted the events when its want had ended, while the simulated worker had yet to confirm the exit
at the same virtual time. With a delay before that append it failed 5 of 5 runs. The fixture's `awaitWant` now waits until every goroutine is blocked, and 5 of 5 passed.

## A cycle through an optional input can fail a rebuild

`TestCycleThroughAnOptionalInputAndAHiddenPartitionEnds` failed 4 times in about 1,200 runs. In the traced run, headquarters found the cycle first and failed its
rebuilds with `dependency cycle`. The next want then built a fresh instance, which is right, but the test expected a stale one. It now builds and settles once before that check.

**Wrong guess:** the bug is rare, and needs a hidden partition or an unusual order. Headquarters also found the cycle first in a run that passed.
There the site's run requested its omitted input, which replaced the failed rebuild. It makes no such request for an input that has already failed,
and the test's `optional_after` of 1 s is about the time in which that failure arrives. With 20 s, the partitions stayed tainted in 64 of 64 runs, half of them without a hidden partition.

**Not fixed:** `TestKnownIssueTaintRebuildsAnOptionalInputOnACycleAcrossRealms` forces the order. A want's ancestors do not say which input is optional,
so the realm that closes the cycle fails its wants even at a required input. Neither option was tried:

- Mark optional inputs in the ancestors, and break the cycle there. That changes the messages between realms.
- Set `AwaitedInput` in the failure, so that the wants are repeated once the input is built. They would still fail first, and it needs a proof that the repetitions end.
