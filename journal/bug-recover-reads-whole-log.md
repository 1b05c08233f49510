# `recover` read the whole log of a node without Raft state

An independent model tester (core, and another one with the operator tools) found it. With retention every attempt failed at position 1. Without, 700 MB of payloads took up to 1,250 MiB of memory.

**Cause.** The report listed the uncommitted events from position 0, and then discarded them.

**Fix.** Such a node reports only the end of its log.

**Tests.** `TestNodeWithoutRaftStateReportsNoEventsOfItsLog`.

**Cost.** None. The peak is 73 MiB.
