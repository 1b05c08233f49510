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
