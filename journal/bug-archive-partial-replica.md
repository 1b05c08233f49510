# A replica with the latest manifest lacked objects, and was never completed

**Found by** an independent model tester, by reading. Tests reproduced four forms.

**Cause.** The writer took a manifest as proof of its objects. An asynchronous replica or an interrupted copy can have the manifest first.

| The store lacks | Effect | Fix |
|---|---|---|
| A piece | Later pieces were added after it, so sites deleted events that no restore could reach. | Each epoch and each cleanup lists `temporary/`, and the missing pieces are uploaded again. |
| The last segment of a log and its page | The same until that log's next segment; then no upload succeeded, also with `new-archive`. | The store is refused. With `new-archive`, the catalog continues from the latest manifest whose page exists. |
| A page that the leader had in its cache | Earlier segments were verified and deleted on the nodes, although a restarted node could not find them. | The check before a deletion searches without the cache. |
| An earlier segment and its page | Retention stopped there for good, although the nodes had the events. | The page is derived from the previous one, and the segment is uploaded again. |

The lead's main guess was wrong: headquarters never deleted a segment that the store lacked, because it reads each one back first.
If no manifest has an intact catalog, [a listing finds the deleted prefix](bug-copied-back-segments-unused.md).

**Tests.** `partial_copy_test.go`. `TestArchiveReplacesMissingPieces` in the simulation and `TestHeadquartersCompletesAReplicaThatHasOnlyTheManifestOfItsLatestEvents` on real processes failed before.

**Cost.** One listing and one read for each log at the start of an epoch, one listing for each cleanup, and O(log n) reads for each deleted segment.
A missing segment that is not the last is replaced only when retention reaches it; until then only `verify` reports it.
