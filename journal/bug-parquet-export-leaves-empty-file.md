# A failed Parquet export left an empty file

**Found by** the manual's known issues.

**Symptom.** An export that failed or was killed within its first 64 MiB left 0 bytes.

**Cause.** The library writes its header with the first row group.

**Fix.** The writer starts with the magic number, as the Arrow writer does with its schema.

**Test.** `TestUnfinishedParquetFileIsNeitherEmptyNorValid`.

**Cost.** None. A refused command line or a full disk still leaves the empty file that the shell has created.
