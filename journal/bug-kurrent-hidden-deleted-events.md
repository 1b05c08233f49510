# KurrentDB reads needed deleted events that metadata hides

**Found by** an independent model tester, at a cut-off site and at headquarters without its archive.

## Backward reads

A backward read ended only after it had received a hidden event, so it failed if retention had deleted exactly the hidden ones.
It now ends at the first visible version, and ignores `events_deleted` if all remaining events are hidden. `TestBackwardReadNeedsNoDeletedEventThatMetadataHides` failed before.

## `$maxAge`

A deleted event counted as too old only if a later local event of its stream was. A first guess was that the store must report the time of its retention floor.
A replay with `since` already uses that time, so the adapter now asks one for the first event of the stream after the cutoff. If that replay fails, the deleted events may be visible, and the refusal is right.
`TestMaxAgeHidesDeletedEventsOnlyIfTheyAreCertainlyTooOld` failed before.

Cost: up to four pages of a replay, only for a read that would have failed. Busy streams whose names start with that of the stream can exhaust those, and the read is then refused as before.

## A readable deleted event

The search for the first visible version passes over unreachable events, so its result is only a lower bound. A read from that bound returned an expired event whose block was still cached.
Each event's own time now decides, and the search only saves reads. Failing whenever the search meets a deleted event would also refuse backward reads that never reach one.
`TestMaxAgeHidesADeletedEventThatIsStillReadable` failed before.

## Still open

A restarted node that cannot reach its archive refuses a mirrored stream without local metadata. That may be in the deleted prefix, and assuming none would return hidden events.
No fix was built: it needs the stream tables of deleted segments on the local disk. The known-issue test is in `internal/server/kurrentapi/hidden_events_test.go`.
