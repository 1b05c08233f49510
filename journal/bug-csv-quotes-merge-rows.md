# Ditto marks merged rows

**Found by** an independent model tester of clients.

**Symptom.** Two cells that were one quote made three events of six rows, with exit status 0.

**Cause.** They are valid CSV quoting.

**Fix.** In a file with tabs, a quoted cell whose lines would each be a whole row is refused. A first version did so for commas too, which would have refused an address with a comma and a line end in a file of two columns.

**Test.** `TestQuotesThatWouldMergeRowsAreRefused`.

**Cost.** A file with such a cell needs another delimiter.
