# A grant for the system streams revealed the other streams

**Found by** a model that read the manual.

**Symptom.** A user with `read:REALM/$` could read `REALM/$checkpoint/pages`, which contain events of all streams of the realm.

**Cause.** The pages were authorized by their name, not by their content.

**Fix.** `replay.FindRequiredPrefix` requires a grant for the whole realm in stream reads, replays, planned replays and lists of latest events.

**Test.** `TestCheckpointPagesNeedAGrantForTheWholeRealm` and `TestPlannedReplayOmitsCheckpointPagesWithoutAGrantForTheWholeRealm`.

**Cost.** A strict replay of `REALM/$` with only that grant is refused at the first page. An export rule for that prefix still sends the pages to the other realm.
