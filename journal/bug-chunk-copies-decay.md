# Copies of chunks decayed unnoticed

**Found by** a model, in the known limits of the manual.

**Symptom.** A damaged copy counted as present until it was read. Nodes that were replaced within 10 minutes could take all copies. A site kept its mark for a fetched output whose chunks were gone.

**Cause.** The repair listed file names, on a fixed period.

**Fix.** Each node reads its chunks once a day, and replaces damaged ones. A change of the members makes the repair due at once. The leader checks its marks in each repair.

**Test.** The three tests in `internal/chunkstore/scrub_test.go`.

**Cost.** Up to 2 MiB/s of reads. Removing a member still does not wait for the repair.
