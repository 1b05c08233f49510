# A leader that was copying its mirrors blocked backups and reads

**Found by** an independent model tester.

**Symptom.** A replaced node of headquarters became the leader. `backup` and reads of mirrors failed for its whole copy, although two nodes were ready.

**Cause.** The Go client prefers the leader. It repeated a refused read elsewhere only if the refusing node was ready, and never a backup or a fence.

**Fix.** Any `unavailable` read, fence or fork resolution is repeated on another ready node, and so is a backup that has no output yet.

**Test.** `TestLeaderThatIsStillCopyingBlocksNoReadBackupOrFence`.

**Cost.** Each such call still waits for the leader's refusal, up to 5 s.
