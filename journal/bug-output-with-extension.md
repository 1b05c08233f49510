# An output with an added extension was dropped

**Found by** an independent model tester (reports).

**Symptom.** `shutil.make_archive` wrote `realmlog-output.zip`. The run succeeded, and its consumer read 0 bytes.

**Cause.** An absent output is allowed, and nothing looked beside it.

**Fix.** The run fails as `invalid_result` and names the file. Storing that file was rejected, because it can be an unfinished `.tmp`.

**Test.** The case `extension` in the worker's contract test.

**Cost.** A job without an output that leaves such a scratch file must delete it.
