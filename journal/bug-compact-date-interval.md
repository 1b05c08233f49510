# A week of compact dates had 76 days

**Found by** an independent model tester (builds).

**Symptom.** `{{date-6}..{date}}` with the format `%Y%m%d` counted numbers across the end of a month.

**Cause.** Only four names of variables made an interval count as times.

**Fix.** An interval counts in the job's format, whatever that is.

**Test.** `TestIntervalCountsInTheFormatOfItsJob`.

**Cost.** An expanded input may have 128 KiB instead of 4 KiB.
