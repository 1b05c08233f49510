# Ditto marks merged rows

**Found by** an independent model tester of clients.

**Symptom.** Two cells that were one quote made three events of six rows, with exit status 0.

**Cause.** They are valid CSV quoting.

**Fix.** A quoted cell whose lines would each be a whole row is refused, unless `--verbatim` is given.

**Test.** `TestQuotesThatWouldMergeRowsAreRefused`.

**Cost.** Such a cell needs `--verbatim` if it is meant.
