# The omitted inputs of a backfill took every slot of a site

**Found by** an independent model tester (builds).

**Symptom.** After a cut, the site had 60 foreground wants from a backfill with `max_active` 4.

**Cause.** The want for an omitted input had no rank.

**Fix.** It has the rank of the run that omits it.

**Test.** `TestOmittedInputsOfABackfillLeaveSlotsFree`.

**Cost.** None. These wants do not count toward `max_active`, because a cut-off site would then stop the backfill that its input is optional for.
