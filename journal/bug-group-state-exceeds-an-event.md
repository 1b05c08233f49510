# A group within its limits could never be polled again

**Found by** an independent model tester (limits).

**Symptom.** With 150 sites whose names end in a UUID and 128 members by stream, every poll, join and leave got `too_large`.

**Cause.** Each 32nd record is a snapshot, which had to be one event. The check at the creation assumed 20 bytes per point; a point can take 135.

**Fix.** A record that exceeds an event is divided by its shards into several events of one append. The later ones are ordinary changes, so earlier clients read them,
and the format is unchanged. If they would cross a version at which readers start, empty records fill the gap and a snapshot follows.
Compression was rejected: earlier members could not read it, and it only moves the limit.

**Test.** `TestStateAtTheDocumentedLimitsIsSavedAtAnyVersion`.

**Cost.** None below 1 MiB. An append has at most 8 MiB, so a group whose fleet grows far beyond its limit can still stop.
