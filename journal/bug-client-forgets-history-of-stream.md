# A Go client sent the version of a forgotten stream without a history

**Found by** the manual's known issues.

**Symptom.** Beyond 500,000 streams, a lost version was unchecked once an operator had accepted bare versions.

**Cause.** The bounded set of seen streams did not tell a forgotten stream from an unseen one.

**Fix.** Once the client has noticed another history, a stream that it may have forgotten gets the earlier one.

Two cases stay open. A client that has forgotten streams and makes no call between a restore and the acceptance does not notice.
And a version from before the restore equals one that the client has read since: a program with one holder, which must succeed, makes the same calls as one with two.
Leaving such a version bare would stop every loop that reads and appends until the acceptance. Only `ExpectedHistory` tells them apart.

**Test.** `TestForgottenStreamKeepsItsHistoryAfterARestore`; `TestKnownIssueVersionFromBeforeARestoreGetsTheHistoryOfALaterRead`.

**Cost.** After a restore, such a client must read a stream, or pass its history, before it uses a new version from elsewhere.
