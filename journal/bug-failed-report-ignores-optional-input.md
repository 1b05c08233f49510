# A report that failed for lack of an optional input was not rebuilt when it arrived

Found by an independent model tester. The sites were cut off, and the job failed because it had too few of them. After the heal the report stayed `failed`.

**Cause.** Only a success starts the watch for omitted inputs.

**Fix.** The failed want ends with an `awaited_input`, which starts the watch that repeats a want. The folded state is frozen and takes one name, so the partition's own name stands for the inputs that its run has omitted.
The first version used the first omitted input for that. By reading, it could repeat wants without end once that input was required and failed.

**Test.** `TestReportThatFailedWithoutItsOptionalInputsIsRebuiltOnceOneArrives`.

**Cost.** A report that fails for another reason uses its attempts again at each arrival. The repetition waits for `optional_after` again. A want with a `ttl` is not repeated, nor one whose run is deleted before a change of leader.
