# `recover` truncated an intact log before it had a replacement

An independent model tester (operator tools) found it. The survivor was one append behind the restore point, and one archived segment had a flipped bit. Its log went from position 402 to 2, and no repetition succeeded.

**Cause.** The longer restore point became the base, and its download began with `Truncate(0)` in the directories of the survivor.

**Fix.** `Machine.PreparePoint` continues each local log, and reads what it will download or drop before the first change. See [restore-sources](restore-sources.md).

**Tests.** `TestRecoveryContinuesTheLogsOfASurvivorThatIsBehindADamagedArchive`.

**Cost.** The later events are read twice, and so is all of a placed mirror that the nodes then delete.
