# One build event ended every node

Found by an independent model tester. A time with the offset `+24:00` in a site's outbox made each leader of headquarters panic.
In a `ScheduleFired` event, it ended all nodes of its realm at the next checkpoint. Both repeated after every restart.

**Cause.** `encoding/json` decodes that offset but does not encode it, `model.Encode` panics, and nothing recovered.

**The same kind, found by reading and confirmed by tests that failed:**

- 40 `ClockStepped` events moved a deadline below the year 0, with the same panic.
- Half a megabyte of `<` in a rank, a cancel's message or a taint's reason exceeds the size of an event once it is escaped.
  That stopped the imports from one realm, or all taints, for good.
- The metadata `{"build_format": 2}` on any build event suspended the realm's builds for good. No release writes it, and format versions
  and new event types do its job, so it is now ignored. `TestEventOfALaterReleaseSuspendsBuilds` asserted the suspension and is replaced.
- A seal on a stream of the scheduler cannot be undone (by reading). Nodes now refuse it.

**Fix.** `model.Decode` checks every time and each field that is copied into the state or another event, so logs that already have such an
event are skipped past too. The fold, each step of the scheduler and the encoding of checkpoints recover from a panic.

**Seals that the first release accepted.** One on `epoch` or `time` stopped all builds, one on `clock` the expiry of leases, one on `inbox` the imports, and one on `scans`
every want behind a late event. With one on `cancels`, a backfill's cancel succeeded and did nothing. An append that such a seal refuses now goes to `NAME/next`, which the fold
treats as `NAME`. The seal is detected by the refusal and not by the fold, because an existing checkpoint has already passed it. That costs such a realm one refused append
for each of those events. A node of an earlier release ignores the successor, but cannot schedule there either.

**Not fixed.** A seal on `scheduler/invalidations` still stops taints (`TestKnownIssueTaintIsAppliedAfterASealOfTheInvalidationsThatThePreviousReleaseAccepted`), and one on an outbox
stops the requests to that realm. A successor would apply the taint locally, but realms of earlier releases and filtered mirrors read those streams by name, and would keep using the tainted
instances. No realm can tell which releases mirror it through a relay. A sealed job, schedule or worker stream needs another name for that job or worker.

Two more designs were examined by reading, and not built. Omitting the announcement fails in the same way as a successor. Sending the invalidations through each outbox
reaches only the realms that this one knows, and the scheduler's check for unimported invalidations reads the sealed stream, so a consumer would still use a tainted instance.

**Tests.** `damaged_events_test.go` and `sealed_streams_test.go` in `internal/orchestrator`, and `TestSealOfABuildStreamThatNeverEndsIsRefused`.

**Cost.** One pass of reflection over each decoded event; not measured. No format change.
