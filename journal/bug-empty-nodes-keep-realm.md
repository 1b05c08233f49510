# Empty nodes refused a restore as "already founded"

**Found by** an independent model tester.

**Symptom.** Three of five disks were lost, and those nodes started again. After the operator had salvaged and emptied the two survivors,
`restore` was refused although no node had an event.

**Cause.** The empty nodes had taken the realm ID from the survivors, and passed it back to them.

**Fix.** A node joins a realm only through a peer that has its log. An empty node whose members all answer without a log deletes its Raft state and restarts
within its process. That equals the loss of an empty disk, which every member must tolerate anyway. Resetting the protocol state in place was
rejected, because one forgotten epoch or disk version would mark a node of the new realm as damaged.

**Test.** `TestRealmIsRestoredAfterItsDisksWereEmptiedWhileSomeNodesRan`.

**Cost.** Such a node closes its ports once, for 10 to 40 ms in six runs.

## The test with survivors that keep running

The test once failed now and then, and was narrowed to restarted survivors. With the full scenario back, twelve probes showed two causes, neither of which loses data.
A survivor that still leads copies its log to the empty nodes, so the realm lives on or a node has an entry, and the restore is rightly refused.
And the test restarted the nodes that had left in a fixed order, although each waits for an answer from all the others; a real process restarts at once.
The test now has running followers, a former leader and a leader, and restarts whichever node has left.
