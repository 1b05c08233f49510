# One event in a source stream such as `calibration/süd` stopped a realm's wants

Found by an independent model tester. After that event, every client's want for a built partition or one with inputs stayed `pending`, and no late event was noticed, even after a restart.

**Cause.** A variable's value was cut at every byte, also within a character, and became the prefix of a stream list. The store refused it, as it refuses one above 255 bytes, so the search never passed the event.

**Fix.** A stream matches only with values that a partition can have, and a prefix that is longer than a path lists nothing.
The same mistake was in two more places: a `stream_prefix` that exceeds 255 bytes with its realm stopped the search, and one that does so with its values stopped the rebuild. Both now match no stream.

**Test.** `TestSourceThatNamesNoPartitionStopsNoSearchForLateEvents`. Each of its five cases fails without the fix.

**Cost.** None. A realm that is stuck continues after the upgrade.

## Any lasting error of the search

The tester noted that every error which lasts has that effect. A failed read now ends a pass only for its prefix or job, and only the wants with a partition of such a job in their lineage wait.
They must: the failed read may hide a late event. `TestFailingSearchForLateEventsDelaysOnlyTheWantsThatDependOnItsJob` fails without that. The failing read is repeated at each poll.
