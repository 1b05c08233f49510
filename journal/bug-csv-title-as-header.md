# A skipped title became the CSV header

**Found by** an independent model tester of clients.

**Symptom.** With the right `--skip-rows`, the header `Time,°C` was taken for the units of a title three lines above.

**Cause.** Any skipped row without values could be the header.

**Fix.** A row with a value between the two rules that out. A title directly above such a header still looks like a header with units; `--skip-lines` decides.

**Test.** `TestSkippedTitleAboveRowsWithValuesIsNoHeader`.

**Cost.** None.
