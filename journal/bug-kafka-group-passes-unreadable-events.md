# A Kafka group passed the events that its user could not read

**Found by** the manual's known issues.

**Symptom.** After a wider grant, the group never got the earlier events.

**Cause.** Fetches omitted unreadable events, and the client committed the offsets after them.

**Fix.** A fetch does not name its group, so every fetch of a user who can commit is strict, like that of a native group.
The first version also stopped the user of one whole site, because the grant for its group made partition 0 partly readable. A tester found that; such grants no longer count.

| Rejected | Reason |
| --- | --- |
| Refuse the commit | The client keeps its position, and commits it after the grant |
| Store the grants with the offsets, and rewind for a wider user | A running member does not fetch its offsets again |

**Test.** `TestGroupStopsBeforeAnEventThatItsUserCannotRead`.

**Cost.** Such a user needs a topic within its grants, also without a group.
