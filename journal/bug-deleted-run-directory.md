# A run whose directory was deleted succeeded without its output

**Found by.** An independent model tester.

**Symptom.** The directory of a live run was deleted. The job exited with 0, the run succeeded, and its consumer summed an empty file.

**Cause.** The worker took ENOENT for "the job wrote no output", also when the whole directory was gone.

**Fix.** The worker keeps the directory open, and after reading the result checks that its path still names that inode. A dangling symbolic
link is refused too. The run fails as `invalid_result` and is retried.

**Test.** `TestRunWhoseFilesAreLostDoesNotSucceed`.

**Cost.** The failure uses an attempt, because a job that deletes its own directory would otherwise repeat forever. Such a job succeeded
before. The deletion of the output file alone still looks like a job without an output.
