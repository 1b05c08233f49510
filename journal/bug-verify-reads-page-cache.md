# `verify` and the scrub passed a damaged disk

**Found by** an independent model tester of the core.

**Symptom.** A sector was zeroed below the filesystem on one node after another. Each `verify` printed `ok`, and after a reboot no node had that block.

**Cause.** Both read through the page cache, which the scrub itself kept warm.

**Fix.** They drop the cache of each segment and tail file before they read it. Index files are still read from the cache, because a damaged one is rebuilt.

**Test.** `TestScrubAndVerificationFindDamageBelowThePageCache`.

**Cost.** Each pass reads the disk, at 8 MiB/s for the scrub, and a segment is uncached for up to 2 s. Not measured under load.
