# A sealed and deleted dead-letter stream blocked clients

**Found by** an independent model tester (connectors).

**Symptom.** Each unroutable message closed its connection, and was resent.

**Cause.** Such a stream answers `event_id_expired`, and only `stream_sealed` selected the next one.

**Fix.** Both do.

**Test.** `TestSessionsOutlastRetentionAtACutOffSite`.

**Cost.** None.
