# Nodes that had exchanged their addresses could not move

**Found by** an independent model tester (enrollment).

**Symptom.** Each `join --host` exited because an address appeared twice in `members`, after headquarters had committed the move.

**Cause.** A node applied only its own move to the saved members.

**Fix.** The answer to a join has the addresses of all nodes. After a conflict the node takes those, and repeats its request until the other member has moved too.

**Test.** `TestNodeMovesToTheAddressOfAMemberOnceThatHasMovedToo`.

**Cost.** A node waits for good at the address of a member that never moves, and logs that.
