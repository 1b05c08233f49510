# After a corrected clock error, retention refused every new UUIDv7 of a stream

**Found by** an independent model tester, on real processes.

**Symptom.** A site and its writers ran a year ahead, and were corrected. Once those events were deleted, each new ID of their streams got `event_id_expired`, and an import skipped new lines.

**Cause.** A checkpoint describes deleted UUIDv7s by one interval for each stream, which ends before the commit time of the floor. That time stays in the future after a step back, so the interval covered the present.

**Fix.** The interval also ends before the current time: the realm clock, or the system clocks if those are behind it. Later IDs get fingerprints, so their retries are still refused. Only the writer of a checkpoint changes.

**Test.** `TestNewUUIDIsAcceptedAfterACorrectedClockErrorAndADeletion` on real processes fails without the fix.

**Cost.** A fingerprint for each such ID.

**Open** (`TestKnownIssueNewUUIDIsAcceptedAfterADeletionDuringAClockError`). A deletion during the error, or by an earlier build, still stores such an interval. Its writer cannot know of the error, and the IDs are gone afterwards.
Several intervals for each stream would change the result of applying an append, and so need a new format version. IDs of another form, such as UUIDv4, are accepted.
