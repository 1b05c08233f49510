# A corrected `enrollment.site` never reached a stopped site

**Found by** an independent model tester (fleet).

**Symptom.** Its nodes exited at each start, before they had fetched the correction.

**Cause.** The failure canceled the request, and no earlier template was kept.

**Fix.** A node falls back to the last template with which it started, or asks once before it exits.

**Test.** `TestRunningNodeFollowsHeadquartersAndSurvivesItsMistakes`.

**Cost.** A failing start can take 10 s longer.
