# One slow request froze the overview under a green "ready"

**Found by** an independent model tester (console).

**Symptom.** After a pause of 20 s the view stayed 74 s old without a notice.

**Cause.** The view waited four times its last load, without a bound.

**Fix.** The shorter of the last two loads counts, up to 30 s. A view that is 5 s late shows its age.

**Test.** `TestStalledViewShowsItsAgeAndIsRefreshedSoonAfter`.

**Cost.** One more request after a stall.
