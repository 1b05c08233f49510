# Ten tests failed in CI, and had passed on nearly the same code

CI found them. Its log kept the assertions of four: `outcome_unknown` after 10 s, a stalled WAL, a wait that timed out, and a truncated
server-sent event after 1,023 s. All four tests move events of 1 MiB or appends of 8 MiB under the race detector.

## Cause

The host is a virtual machine in which the first touch of a page cost 2.6 to 6.4 µs. The race detector clears the shadow memory of every
allocation above 64 KiB by mapping it again, so each large buffer pays those faults for twice its size. One run each, on 8 cores:

| `GORACE` | Largest append: elapsed, system time | Two forwarding tests: elapsed, system time |
| --- | --- | --- |
| Default | 23.6 s, 55.7 s | 7.2 s, 11.4 s |
| `clear_shadow_mmap_threshold` of 4 GiB | 8.2 s, 10.9 s | 3.4 s, 2.0 s |
| The same with huge pages for the shadow | 9.0 s, 14.7 s | 3.4 s, 2.1 s |

In addition, `make test` started 32 packages at once, each with 32 parallel tests, beside 16 fleets. In the failed run the largest append took 160 s.

## Reproduction

Eight of the process tests ran together with the default `GORACE`. On 4 cores all passed, in 24 to 217 s. On 2 cores beside 4 busy loops:

| Test | Result |
| --- | --- |
| `TestSubscriptionThatRacesTheCreation...` | A follower answered `unavailable`, because it had not caught up within 5 s. No promise excludes that. |
| `TestSubscriptionAlternates...` | Its deadline of 2 minutes passed. No cursor was wrong. |
| `TestIndexedReads...` | `verify` outlasted the harness's 2 minutes. |
| `TestNothingIsDeleted...` | The setup timed out with 1,201 of 4,097 events archived and no upload error. |
| `TestInterruptedSnapshots...` | Passed after 501 s, so the lagging node did converge. |
| `TestPlacedMirrorIsRead...`, `TestSlowOrFailingArchive...`, `TestSubscriptionResumes...` | Passed after 502, 318 and 46 s. Their CI failures were not reproduced. |

None gave a wrong answer. An earlier guess was wrong: a quiet log does not wait for its upload, since each interval uploads a piece of it.
Uploads have the lowest weight in the background scheduler, which by reading always leaves them a share.

`TestJobThatFailsEverywhere...` had a cause in the product, which [broken-workers](broken-workers.md) describes. It passed 80 of 80 runs with the race detector.

## Fixes

- The Makefile and the harness set the threshold to 64 MiB. The detector checks the same accesses.
- Package tests run before the process tests, and a fleet counts as three cores instead of two. `make test-overloaded` keeps an overloaded run.
- `TestStalledSubscribers...` demanded more than the documents, which disconnect a reader after 5 minutes. Its driver also took the truncated last line
  for an event (`TestSubscriptionThatEndsWithinAnEventReportsAnUnexpectedEOF`). The test now resumes, but only after a stall of that length.
- On 16 cores shared with other load, `TestPromisesHoldForManyClients...` once spent its 2 minutes of setup on connecting 1,200 clients one after another.
  They now connect 16 at a time.

Independent model testers read these changes, and found the assertions as strict, apart from that documented disconnect. The setup of the 1,200 clients
has 2 minutes in all, instead of 1 minute each. One tester found the wait in `TestNothingIsDeleted...` able to catch a deletion of unarchived events, but
weaker than "nothing is deleted": it appends only once the node has noticed the outage, and lets the first local position advance by a quarter of the budget. That is unchanged.

No other limit, workload or seed of a test changed. The cost is a suite with fewer fleets at once.
