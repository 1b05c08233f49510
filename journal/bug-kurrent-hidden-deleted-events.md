# KurrentDB reads needed deleted events that metadata hides

**Found by** an independent model tester, at a cut-off site and at headquarters without its archive.

## Backward reads

A backward read ended only after it had received a hidden event, so it failed if retention had deleted exactly the hidden ones.
It now ends at the first visible version, and ignores `events_deleted` if all remaining events are hidden. `TestBackwardReadNeedsNoDeletedEventThatMetadataHides` failed before.

## Still open

Both are refusals of a read whose answer the adapter cannot know. No fix was built, because each needs more from the store.

| Case | Cause | A fix needs |
| --- | --- | --- |
| With `$maxAge`, the first local event of the stream is visible | The deleted ones before it may be recent too | The commit time of the retention floor in `events_deleted` |
| A restarted node cannot reach its archive, and a mirrored stream has no local metadata | Its metadata may be in the deleted prefix. Assuming none would return hidden events | Stream tables of deleted segments on the local disk |

The known-issue tests are in `internal/server/kurrentapi/hidden_events_test.go`.
