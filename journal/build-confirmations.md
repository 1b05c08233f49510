# Causes that only another realm can see

## Problem

Four known wrong answers had one cause: the evaluator counted what it could not examine as fresh.

| Wrong answer | What the answering realm lacked |
| --- | --- |
| A site satisfied wants from a stale instance of headquarters | The marks and jobs of headquarters |
| A want directly after a late event at a site used the earlier instance | The site's search for late events |
| A taint for a cut-off site did not reach the consumers at other sites | The open taints of headquarters |
| A site's taint returned through another site, without `unconfirmed` | The lineage in that other site |

## Decision

**A want whose lineage has an instance that this realm cannot evaluate is `unconfirmed`, unless the owner has satisfied a later want for that partition without the flag.**
The evaluator says which instances those are (`Verdict.NeedsConfirmation`), and `scheduler/confirmations.go` enforces the rest. The owner applies the same rule, so the answer covers every realm in the lineage.
The request is an ordinary want, so no message, export or format is new, and an owner that finds the input stale rebuilds it.

Its cost follows the wants of clients, not the count of sites or events:

- Schedules, backfills and rebuilds ask nobody, nor do the wants that they cause in other realms. They have the flag instead.
- All wants share one open request per input. Once that is 5 s old, later wants do not wait, so a cut or a backlog delays one want per input.
- A want with over 2,000 unanswered inputs asks nobody. A report over 3,000 sites with sources is therefore always `unconfirmed`.
- Results are memoized by run ID, so a chain is searched once.

The price is one round trip, and about two polls of 250 ms, for each client's want over such a lineage.

## Options

| Option | Why not |
| --- | --- |
| Headquarters publishes the state of exported instances | It must find every instance whose state has changed, and [each way had an obstacle](build-rule.md#causes-in-another-realm). It also leaves the late event that has no mark yet |
| Headquarters searches its mirrors for the sources of each site's jobs | A site records its search every 5 s. By calculation, 3,000 sites at 100 events/s leave up to 1.5 million events to read per want |
| The requester delays a want until its own search has passed it | It covers only the requester's events, so a narrower case remains |
| Ask through the edges of the input graph | Each local level gets a want, a failed request fails the client's want, and an optional cycle looks like a dependency cycle |
| Wait as long as the owner is in contact | A request follows the site's backlog, so local wants would wait for the whole catch-up |

## Wrong guesses

- That the owner's `stale` holds for the input's later instances. The oracle found a fresh instance with that flag in one of 600 seeds. Such an answer now only leaves the want `unconfirmed`.
- That one more read per foreign partition had doubled the time of the package's tests under the race detector. The cause was older: the resolution of a run stopped at its first background read,
  so 1,000 inputs took a round per read, and each round expanded them all again. With all reads started at once, that test fell from 21 s to 2.4 s without the detector (one run each, on a busy host).

## Check

The oracle's check `want_foreign_cause` compares each outcome without a flag with what the owner of each ancestor knew when the want was created.
