# Forty small backfills stalled all builds

Found by an independent model tester. Each had a range of 13 lists and 130 intervals. The build API gave no answer in 20 s, also after a restart.

**Cause.** Each round parsed every open backfill, and parsing formatted every interval for each combination of the lists: 1.08 million allocations per round for one backfill.

**Fix.** The state keeps the parsed range, taint steps use theirs too, and validation formats each interval once.

**Test.** `TestRoundDoesNotParseTheRangeOfAnOpenBackfill`. **Cost.** None.
