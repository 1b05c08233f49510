# A node that was repaired before deleted its damaged WAL at once

An independent model tester found it. Three nodes had their disks replaced in turn, and later one WAL record was damaged on each. Right after the start, none had
`raft/wal.damaged`, which a node must keep until it has caught up. Without the earlier repair, the directory stayed.

**Cause.** The replay of the corrupt WAL read the records of the earlier repair. Their change from damaged to intact requested the deletion of `wal.damaged`.
The request survived the replacement of the WAL, so the first `Maintain` deleted the new directory.

**Fix.** Every state record with damage cancels that request. The replacement of a corrupt WAL always starts with such a record.

**Test.** `TestDamagedWALIsKeptUntilRecoveryDespiteAnEarlierRepair` failed before. With real processes, 0 of 3 nodes kept the directory before the fix, and 3 of 3 with it.
That realm still has no leader, because [the records of several damaged WALs are not combined](bug-one-wal-sector-on-three-nodes.md).

**Cost.** A node that is damaged again between its recovery and the deletion keeps the directory until its next recovery.
