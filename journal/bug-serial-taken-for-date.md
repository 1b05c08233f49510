# A serial number was read as the date

**Found by** an independent model tester (clients).

**Symptom.** `meter/10442871/2027-01-08T00%z` ended in `+0019`, the offset of the year 1044.

**Cause.** The first match of the regular expression counted, without a check of the date.

**Fix.** The job's format locates the time, and the search for an unknown job takes only a valid date. See [times-in-names](times-in-names.md).

**Test.** `TestRangeTakesItsTimeFromTheFormatOfItsJob`.

**Cost.** Such a backfill or taint needs format version 4.
