# End-to-end tests on a host that stalls

Three CI runs each failed on different tests, on a host that stalls for seconds. This search covered `test/e2e` and its harness.

## Method

The package ran with the race detector at a load average of 90 to 275 on 32 cores. All its processes were stopped for 1 to 7 s every 20 to 50 s,
and in between one random node after another for 0.8 to 2.5 s. A temporary patch logged each wait of over 20 s.

| Run | Result |
| --- | --- |
| Whole package, 22 minutes | 295 passed, 2 failed |
| Whole package after the fixes of both, 25 minutes | 299 passed |
| 18 new or sensitive tests, four times each | 72 passed |

## Failures

| Test | Cause |
| --- | --- |
| `TestForkOfRolledBackDisksIsResolvedOrDropped` | Headquarters changed its leader during the 4 s of a fence, so `restore` ended with `outcome_unknown`. The helpers now repeat a command that ends so, or as `unavailable`, without output. |
| `TestRecoverKeepsTheRoleAndThePlacedMirrorsOfAPromotedRealm` | The survivor was the leader, and refilled the wiped nodes before it stepped down. The test now waits for that step. |

**Waits.** Three waits of the first run and two of the second exceeded the former limit of 2 minutes; the longest took 146 s. All were in tests with an S3 server.
**Wrong guess:** the pauses of retention after a stalled pass. The waits remained after that fix. In a single run, the upload of one budget took 17 s,
and the goroutine that was sampled waited for a `PUT`. Why it takes longer within the package was not measured; the proxy of the S3 server runs in the busy test process.

## Found by reading

None of these was reproduced here.

| Assumption | Change |
| --- | --- |
| A realm answers within the client's 10 s | `harness.ExtendTimeouts`: clients retry for a minute, and waits last 6 minutes. The fault suite does not call it. |
| One HTTP, gRPC or KurrentDB read meets no election | `callHTTP` and the token readers repeat after `unavailable`. |
| An HTTP subscription never ends | It resumes after a transient error, as an `EventSource` does. |
| A link does not move during a forwarded append | `forwardUntilAnswered` repeats after `owner_unreachable`. |
| The leader stays during a long replay | Its share counts only replays within one term, and the followers are selected after the appends. |
| No election occurs while two sites start | Weaker now: an election is allowed if `test/hoststall` saw a stall of over 500 ms. |
| A temporary directory outlives the jobs that write to it | One that was created after the fleet was removed before it. `harness.Start` now schedules the removal first. |

## Remaining assumptions

- `TestLeaderHasASuccessorBeforeItShutsDown` needs the transfer within the node's 3 s.
- A repeated `fork resolve` fails if the first attempt took effect, and `AddMember` and `RemoveMember` are mostly called once.

## The benchmark killed two leaders

`TestCatchupWithOneCommandPerMachine` hung once in six runs at a load of 150. The files of two nodes of three ended within 0.3 s. Each machine had looked up the leader by itself,
100 ms before the fault; a late one would find its own node as the successor. They now use the first answer that is committed. The hang was not reproduced on purpose.
