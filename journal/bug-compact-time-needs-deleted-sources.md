# A cut-off site rebuilt no partition with a compact time

Found by an independent model tester. With `rollup/%Y%m%d%H` and retention, a want during a cut was satisfied without a late event, although the site had every event of that hour.

**Cause.** Before a rebuild, the scheduler checks that the sources are readable from the partition's time. It knew that time only for a variable in ISO format, and otherwise checked from the start of the log.

**Fix.** It reads the time from the partition's name with the source's own template. A name that can be read in two ways keeps the old check, because a time that is too late would allow a rebuild without deleted events.

**Test.** `TestFilterOfAPartitionStartsAtItsTimeInEveryFormat`. **Cost.** Two regular expressions are compiled for each source of a due rebuild.
