# A consumer that never lagged got events_deleted after a restart

An independent model tester found it. A consumer of a rare event type followed a filtered copy while retention deleted the events that it
had skipped. After a restart it failed for good.

## Cause

Only an acknowledgement caused a save, so the saved token stayed at the last match. A save of the previous release also stayed without a
token, and was verified by its deleted event at each start.

## Fix

Once all delivered events are acknowledged, the consumer also saves the token of its last page: if that is 16 events further, or the save
has no token. The saved cursor remains that of the last processed event. A consumer with `Until` does not, because its pages pass later
events.

Retention still knows nothing of consumers, so one that is stopped for too long fails as before.

## Test

`TestConsumerDoesNotReadAgainTheEventsThatItsFilterHasSkipped` in `client`.

## Cost

An idle consumer appends up to one event per minute and one per run.

## Groups

A group had the same fault for events that the node filters out, which its count of skipped events omitted. A member now saves
its last token when it leaves, or a minute after its last record, if that is 16 events plus two per member ahead.
`TestIdleGroupSavesItsProgressPastEventsThatTheNodeFiltersOut` in `internal/consumergroup` shows it.

## A regression of the first fix

A tester showed that a run with a mistaken `--after` and no output then fixed the start of a new name. Until a consumer has a cursor, its
scan now applies only to runs with the same start. `TestScanOfAConsumerWithoutACursorAppliesOnlyToTheSameStart` shows it.
The same tester saw that the idle save of a closing process stopped its successor, and read that such a save disabled a later first `--since`.
An idle save now carries no time, and a first `Since` replaces it.

Another tester showed that `Close` then saved twice, the cursor and the scan, while a successor tolerates one late save. `Close` now puts the
scan into the cursor's save (`TestCloseSavesTheCursorAndTheScanInOneEvent`). Leaving the scan out would have brought the first bug back for short runs.
