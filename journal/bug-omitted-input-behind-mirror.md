# A want had no flag although its instance omitted a built input

**Found by** the build oracle, in one of 20,000 seeds, and listed as a known issue since.

**Symptom.** 50 ms after a resolved fork, a want was satisfied without a flag by an instance that lacked an optional input of headquarters. `partition show` said `stale`.

**Cause.** The fork had shortened the mirror to before an imported taint, so the scheduler did not read its partitions. The evaluator counted that as unknown for an input that a run had read, but as "not built" for one that it had omitted.
A restore without the mirrors gives the same answer for as long as the mirror lags.

**Fix.** Such an omitted input makes the want `unconfirmed`. It does not wait, so a cut-off site keeps building.

**Tests.** `TestWantIsUnconfirmedWhileTheMirrorOfAnOmittedInputIsBehind`, and the seed in `TestWantHasAFlagWhileAResolvedForkHidesAnOmittedInput`.
