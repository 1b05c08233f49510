# `{week-1}` of week 10 was 9

**Found by** an independent model tester (builds).

**Symptom.** Week 09 gave `08`, but week 10 gave `9`, which is another partition than `09`.

**Cause.** `week` was not among the variables of two digits.

**Fix.** It is, and a carry into another year fails the want.

**Test.** `TestOffsetOfATimeVariableFollowsTheCalendarOrFails`.

**Cost.** Weeks that are plain counters need another variable name.
