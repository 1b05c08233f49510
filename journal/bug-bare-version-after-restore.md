# A version without its history can name another event after a restore

**Found by** an independent model tester. This is a known issue.

**Symptom.** A writer had read version 2. A restore lost that event, and another writer reused the version. `append --expected-version 2` succeeded, and `read --from 3` skipped two events.

**Cause.** The request is the same, byte for byte, as that of a writer who has read the new version 2. No server can accept one and refuse the other.

**What was considered.** Refusing every bare version after a restore would stop all programs that do not send a history, and every KurrentDB client, for good.
Skipping versions after a restore would break the promise of no gaps.

**What works.** Pages and results have their history. With `--history` and `--expected-history` both requests are refused, and the Go client sends the history by itself.

**Test.** `TestKnownIssueBareVersionOfALostEventIsRefused`.
