# An uplink that was slow to return gave `events_deleted`

**Found by** the [analysis of host stalls](bug-ci-host-stalls.md).

**Symptom.** A replay of deleted events ended with the error of a cut-off site if a link took over 3 s to reopen.

**Cause.** Time was the only evidence of a cut.

**Fix.** While a node needs an uplink, it answers `unavailable` until one of its dials has failed.

**Test.** `TestDeletedReadIsRetryableUntilADialHasFailed`.

**Cost.** After a silent failure, `events_deleted` comes later by the timeout of a dial.
