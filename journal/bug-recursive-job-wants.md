# A recursive job opened wants without a bound

Found by an independent model tester. One want for a job whose inputs match its own pattern exhausted the node's memory.
The tester's case had since ended by luck: its longer names sort first, so the expansion reached the limit of a path. With names that sort later, a test had not ended after 200 s.

**Cause.** Only the depth of a chain had a limit.

**Fix.** The unbuilt inputs of recursive partitions are limited to 150,000 per realm. Beyond that, their wants fail.

**Test.** `TestRecursionWithoutABaseCaseFailsWithinTheOpenWantLimit`.

**Cost.** While one recursion is at the limit, a valid one that expands fails too. Inputs of jobs without recursion are finite, and still have no limit.
