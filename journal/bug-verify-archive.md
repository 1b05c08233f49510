# `verify` passed archives that a restore could not use

An independent model tester (operator tools) found it. It printed "ok" after a restore without a segment, and "is intact" with a flipped bit in a tail.

**Cause.** It read the point of the new history, which was empty, never read a tail, and ran only on the leader.

**Fix.** Every node checks the recorded catalogs if there is no point, lists all segments, and reads the tail.

**Tests.** `TestVerifyReportsASegmentThatARestoredRealmLacks` and `TestVerificationReadsEveryObjectOfATail`.

**Cost.** Each follower reads the pieces and one segment of each log, and each node lists the segments.
