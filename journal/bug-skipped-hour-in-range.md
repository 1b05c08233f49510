# A range kept the hour that daylight saving skips

**Found by** an independent model tester (builds and clients).

**Symptom.** Compact hours, lists and `year=/month=/day=/hour=` named 02:00, so the consumer of that day could never be built. So did `{day}/{hour-1}`.

**Cause.** One regular expression guessed where a range has its time.

**Fix.** The job's format locates the time. See [times-in-names](times-in-names.md).

**Test.** `TestRangeTakesItsTimeFromTheFormatOfItsJob`, `TestOffsetOfOneOfSeveralTimeVariablesFollowsTheirTime`, `TestRequestTakesItsTimesFromTheFormatOfItsJob`.

**Cost.** A backfill or taint that the old reading gets wrong needs format version 4.
