# A skipped title became the CSV header

**Found by** an independent model tester of clients.

**Symptom.** With the right `--skip-rows`, the header `Time,°C` was taken for the units of a title three lines above.

**Cause.** Any skipped row without values could be the header.

**Fix.** With a row of values between the two, the file is refused, and `--skip-lines` decides. The first fix took the later row, and a tester then stored the units below a row of sensor heights as the header. A title directly above such a header still looks like a header with units.

**Test.** `TestSkipRowsDoesNotGuessAHeaderAcrossRowsWithValues`.

**Cost.** Such files need `--skip-lines`.
