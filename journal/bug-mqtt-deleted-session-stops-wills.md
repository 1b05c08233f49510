# One deleted session record stopped all orphaned wills at a cut-off site

**Found by** an independent model tester (review of the client fixes).

**Symptom.** No will was stored 45 s after a node's restart.

**Cause.** The previous release had deleted a record, which failed the scan's whole page.

**Fix.** The scan then reads each session separately, and omits deleted records, which have no will.

**Test.** `TestDeletedRecordDoesNotStopTheWillsOfOtherSessions`.

**Cost.** A read per session in such a scan.
