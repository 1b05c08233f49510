# Imports misjudged the last line of a growing file

**Found by** an independent model tester of the core.

**Symptom.** A writer that opened the file during the import left `2` stored for `21.45`, with exit status 0. A buffered JSON Lines log was refused whole for its incomplete last line.

**Cause.** The import asked for writers before it read, took a refused lease for no writer, and withheld only lines that could be valid.

**Fix.** It asks at the end of the file, and also compares the size. Without a lease the file may grow. Every proper prefix of a JSON value is withheld.

**Test.** `TestRowOfAWriterThatOpensTheFileDuringTheImportIsNotTruncated`, `TestFileMayGrowUnlessTheKernelDeniesIt`, `TestFinishedJSONLinesBeforeAnIncompleteOneAreStored`.

**Cost.** A finished CSV file of another user or host without a last line end needs that line end, or a pipe.
