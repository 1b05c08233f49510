# A KurrentDB read on a full node returned an old prefix of a mirrored stream

**Found by** an independent model tester, with the official Node client.

**Symptom.** A node below its disk reserve returned 1 of 5 events as a complete stream, and `StreamNotFound` for a new one.

**Cause.** The adapter read the metadata linearizably and then the stream stale, to save a round trip. A full node answers the first read through its peers, and the second from its own mirror, which has stopped.
`$maxCount` and `$maxAge` used the same old end.

**Fix.** Only streams of the connected realm are read stale. The node's own log is complete after a read barrier. Subscriptions also read stale, but never end a read that way.

**Test.** `TestReadOfAMirroredStreamDoesNotUseTheLocalMirrorOfAFullNode` in `internal/server/kurrentapi` failed before.

**Cost.** One more majority round trip for a mirrored stream, another if it has metadata, and one per step of the bisection for `$maxAge`.
