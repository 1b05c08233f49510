# A token with over 1,024 unknown histories could stay undecided

**Found by** an independent model tester (scale), by reading. It was not shown on processes.

**Cause.** A node calls an unknown history lost only some seconds after the first request for it. It forgot all those times at 1,024 entries.

**Fix.** It keeps twice the points of the largest token, and then evicts one entry at a time.

**Test.** `TestEveryHistoryOfTheLargestTokenIsDecided`.

**Cost.** A few megabytes at most.
