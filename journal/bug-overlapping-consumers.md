# Two overlapping consumers both succeeded, and late saves stopped a successor

An independent model tester found it. Two processes with one name each saved once, printed the same events and exited with 0. In another
case, the late saves of two killed processes stopped the only live one.

## Cause

A process took any single save since its start for the late one of a killed predecessor, but only if that cursor was not below its own.

## Fix

Each save carries the realm time at which it was sent. One that was sent over 1 s after a process started shows that its sender was alive,
and stops that process. A lower cursor is accepted if the process itself started from a saved cursor.

A claim that is appended at the start would also stop two processes whose only saves fall within that second. It was rejected because every
run would then append an event, and could deliver none while the realm refuses appends.

## Test

`TestConsumerStopsAfterOneSaveThatWasMadeSinceItsStart` and `TestConsumerContinuesAfterALateSaveWithALowerCursor` in `client`.

## Cost

About 50 bytes of metadata per save.

## Overlaps below one second

The margin of 1 s covers the difference between the clocks of two nodes, but it also applied when both processes used one node, as two
clients with default settings do. A save now names the node whose clock it has read, and reads that clock anew instead of extrapolating it. Two readings
of one node are compared without a margin. That costs one status request per save, so at most one a second.
`TestOneOfTwoConsumersOfOneNodeStopsAfterAnyOverlap` failed before, and `TestLateSaveOfAPredecessorOfTheSameNodeStopsNoConsumer` guards the other side.

Still open for two different nodes. A start leaves no trace in the log, so only clocks can order it against a save. Log positions were
considered: they are equal if nothing was appended in between. Stopping in every ambiguous case would stop a lone successor after a change of leader,
which is when saves commit late. No event is lost either way.

A second attempt used no clock: `Close` repeated its last save once that had committed. A killed process cannot do that, so an overlapping one sees two saves and stops.
It was built and dropped. It doubles the events of every short run, and stops a successor that starts just before its predecessor closes, which
`TestCloseSavesTheCursorAndTheScanInOneEvent` forbids. Without clocks, that handover and the overlap are the same sequence of requests.

Measuring the offset between the two nodes' clocks at the conflict was considered last and not built. A consumer cannot address one node through `api.Store`,
and after a change of leader the other node is usually down.
