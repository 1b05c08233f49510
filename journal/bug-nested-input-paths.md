# A job with nested input paths could not be launched

**Found by.** An independent model tester.

**Symptom.** Every attempt of a job with the inputs `rollup/DAY` and `rollup/DAY/HOUR` ended as `launch_failed`.

**Cause.** `rollup/DAY` had to be a file and a directory.

**Fix.** Such an input is written to `PATH/@output`. No partition has `@` in its path.

**Test.** `TestInputWhosePathIsADirectoryOfOthersHasAFile`.

**Cost.** None: other inputs keep their paths.
