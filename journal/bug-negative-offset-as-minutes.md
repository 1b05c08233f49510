# A negative offset was read as minutes

**Found by** an independent model tester (builds).

**Symptom.** A late event at `2026-12-01T09-05:00` left its hour `built`.

**Cause.** One syntax accepted `-` both within the time and before the offset.

**Fix.** Each has its own syntax. `09-05` matches both, and selects both partitions.

**Test.** `TestEventHasEachTimeThatItsValueCanMean`.

**Cost.** A needless rebuild for an ambiguous value.
