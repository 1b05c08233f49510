# A planned switch said "no event is lost" and omitted a fork archive

**Found by** an independent model tester of promotion. This is the remainder of [the dropped state](bug-planned-switch-drops-state.md).

**Symptom.** `promote --planned` printed that claim above "no longer served: site-01-fork-1".

**Cause.** The text depended only on `IsLossless`, which describes the current histories. The dry run also ignored a failure to fetch the primary's list of logs.

**Fix.** The command makes the claim only if the plan omits no fork archive. With `--planned` it refuses, before any fence, if the primary has an archive that the standby lacks.
Without the flag it still hands over all else, so a standby that has joined after a fork can take over. A dry run without the primary's list fails as the request would.

**Still open: the archive is not copied.** These designs were examined in the code, and none was built.

| Design | Obstacle |
| --- | --- |
| Add the archive after the current mirror | `Origin.Number` orders the histories of a realm. Abandoned ranges and the merged order would treat the old events as the newer ones. |
| Let the standby replay the fork | It has the new history first, so it would record that one as abandoned. |
| Mirror the archive as an origin of its own | The merged order would have the shared prefix twice, as current events. |
| Renumber the histories at the role change | Correct. But `LogName` names directories, journal records and placed segments, and a node may miss the change. It needs a crash-safe rename and a transfer to a majority. |

A fix is possible, with the last design. The refusal is in the command; a caller of the API must read `Omitted`. A primary before format version 4 reports no archives, so the claim is unchecked there.

**Test.** `TestPlannedSwitchClaimsNoLossOnlyIfItKeepsEveryForkArchive`.

**Cost.** Scripts that pass `--planned` to such a standby must omit it.
