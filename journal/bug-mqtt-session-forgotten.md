# Retention made a site forget sessions, and an archive outage refused devices

**Found by** an independent model tester (connectors).

**Symptom.** After a power cut, a connected site replaced 56 of 60 sessions with empty ones. Headquarters refused the CONNECT of an old session while its archive was unreachable.

**Cause.** The checkpoint did not keep a session's last record, and `readRecord` took a retryable error for an expired session.

**Fix.** The checkpoint keeps that record. For one that an earlier release has deleted, a retryable error is retried, and then refuses the CONNECT.

**Test.** `TestSessionsOutlastRetentionAtACutOffSite`, `TestBusyUplinkDoesNotEndASession`.

**Cost.** The checkpoint grows by one record per client ID.
