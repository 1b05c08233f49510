# After `new-archive`, a site deleted the last copy of events

**Found by** an independent model tester, on real processes.

**Symptom.** Headquarters had lost a prefix of a mirror with its archive. The site still had it, and deleted it when it reached its budget.

**Cause.** The archived mark that a site has committed only rises, and nothing told the site of the loss.

**Fix.** Before each deletion of own events, a site asks its uplink whether the catalog has a lost range above its floor. If so, it keeps its log and names the reason in `blocker`, until the old objects are back
or the operator creates `accept-loss` in the archive. A file records that answer across restarts. Followers that stay over their budget ask too, because they may lead during a cut.

| Option | Outcome |
|---|---|
| Headquarters advertises a lower mark | No effect: the site's mark is already past the loss, and lowering it would change a replicated command. |
| The site uploads the lost range again | The complete repair, designed but not built. The chain must be verified backward from the end of the range, in requests of at most 1 MiB, which needs a new kind of catalog page. |
| No deletion without an answer | Rejected by reasoning: a cut-off site would fill its disk with archived events. |
| Deletion at once without an answer | The first version. By reading, a restart or a handover of the link would have defeated it. A deletion now waits for 20 s of failed requests. |

**Tests.** `TestSiteKeepsTheEventsThatHeadquartersHasLostWithItsArchive` on real processes fails without the fix. `TestLossIsReportedOnlyAboveTheFloorOfAnotherRealmUntilItIsAccepted` covers the answer.

**Cost.** One request for each deletion. The first deletion during a cut, or against an earlier release, is up to 20 s later. After `new-archive`, such a site grows until the operator acts, and refuses appends if its disk fills.

**Regression.** Headquarters showed such a site as `healthy` until its disk was full; only the site's own status and metrics had the reason. Its health now has the problem `retention_blocked`, which the same test awaits.
Every node reports it, because the node with the uplink may not have asked. An earlier release at headquarters ignores that kind.

**Open** (`TestKnownIssueCutOffSiteKeepsTheEventsThatHeadquartersHasLostWithItsArchive`). A site that gets no answer, or asks before the first upload to the new archive, still deletes. So does a standby, in its mirror of headquarters.

**Open** (`TestKnownIssueLossIsReportedForAReplicaThatLacksAnEarlierSegment`). The check sees only the ranges that `new-archive` has recorded as lost, not a segment that a replica lacks before its last one.
A request for each segment above the site's floor was considered and not built: thousands would exceed the timeout of the check, after which the site deletes even a recorded loss. A fix needs a check that resumes, or the end of the planned deletion in the request.
