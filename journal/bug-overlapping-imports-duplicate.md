# Overlapping imports of a growing log stored its lines twice

An independent model tester found it. One periodic `append --overlap skip` waited for a majority while the next one started. Both succeeded,
and 200 lines became 300 events.

## Cause

The search for earlier imports preceded the append, which was not conditional on it. Runs that have read different lengths derive different
IDs.

## Fix

The first new line is appended with the stream version that the search saw first, and a conflict restarts the import. That alone misses a
longer import that commits before the shorter one probes, so the search reads on to the end of the file after it has seen the version.

Two other designs were rejected without a trial. IDs from a running digest drop the first lines of another file that starts alike. A lock on
the file can block its writer, and misses the late append of a killed run.

Other writers of the stream break the condition too, so the fourth attempt has none. A user without a read grant does not learn the version.
In these two cases overlapping imports can still store lines twice.

## Test

`TestConcurrentImportsOfAGrowingFileStoreEachLineOnce` and `TestOtherWritersOfItsStreamDoNotStopAnImport` in `internal/cli/importer`.

## Cost

A file without IDs whose first stream has other writers is checked up to four times.

## Contended streams

The unconditional fourth attempt still stored lines twice. After a conflict, the import now reads the new events, and retries at once, up to 20 times, if
none is its own line under another ID. With `--overlap skip` it is then refused instead of dropping the condition.
`TestConcurrentImportsIntoAContendedStreamStoreEachLineOnce` and `TestImportOfAGrowingFileIsRefusedIfItsStreamNeverRests` show that.
Without that flag the last attempt stays unconditional, so that a file can be imported into a stream that never rests.
No fix was found for a user without a read grant: a condition needs the exact version, and a refusal would stop all such importers.

## Without a read grant

An import whose first new line gets no condition now waits for the other imports of the same file on its host. The lock is the name of an abstract Unix socket, from
the file's device and inode, so it cannot block the file's writer, and ends with its process. `TestConcurrentImportsOfOneFileWithoutAReadGrantStoreEachLineOnce` failed before.
An import that had to wait reads the file once more.

That left two copies of a file, two hosts or network namespaces, and the late append of a killed run. What was examined first:

- Learning the version from an append without events. That needs a read grant too.
- Guessing the version from the end of the previous import. That fails after each rotation, and with any other writer.
- Revealing the version to writers. The first release promises that a conflict does not.
- An ID that both imports share. An append cannot require that an ID is absent without storing it, and a shared ID drops the first line of another file that starts alike.

## A condition without the version

The import does not need to know the version, only to name it. A probe with `api.ProbeVersion` now gets a random handle, which the node resolves in a later append.
So a writer without a read grant has the same condition as any other, and a killed run's late append is refused. The replicated command has the plain version, so no format changes.

The node stores its last 4,096 handles. A handle that encrypts the version needs no state, but leaves too few bits for a nonce, so equal handles would show that a stream is idle.
The constant differs from the probe version of earlier clients, which would take a handle for a version and be refused on a contended stream.

`TestConcurrentImportsOfTwoCopiesWithoutAReadGrantStoreEachLineOnce` in `test/security` failed before.

Cost: 100 KB per node. Without a read grant, a file whose stream has other writers is checked up to four times, and a failover during the first new line's append can end the import with `outcome_unknown`.

## A copy that is shorter than an import

An independent model tester imported a file at 100 and 200 rows, and then a copy with 150. The stream had 250 events. The copy cannot derive the IDs of a file that ends beyond it.

With `--overlap skip`, the import now reads the stream of its first new line backward, until it meets an earlier part of its own file. An event with that line's index and content names a longer import.
A first design refused at once, which would refuse every rotated log with a constant first line for good. So the remaining lines are probed under that import's IDs, in all their streams,
and the file is refused only if all are stored, or all up to a batch boundary at which that import has stopped.
Reporting them as stored was rejected: another file with equal lines would lose them without an error.

That version caused a regression, which a tester found: two logs with five different lines and then an equal sixth. The second was refused for good, and the advised `--overlap append` would have stored its first five again.
The lines before the anchor had not been compared, and cannot be, because an import does not record which one it continues. The search now counts the files that have reached that index and those that have passed it.
If another file was waiting there, or the import is not longer, the lines are stored.
Judging the length by one stream then missed the copy of a file with a stream per sensor, so the ID of the next line is probed in all streams of the file.
`--overlap extend` overrides a refusal that remains, and keeps the earlier parts.

The tester also showed that a probe of an archived import gets `event_id_expired`, so the copy was stored again. Counting that as equal would refuse every log with an equal first line.
The lines are now compared with the events that the search has read, and only the others are probed. An archived import with several streams is still not recognized.

The tests in `internal/cli/importer/shorter_copy_test.go` failed before, apart from those of other files. `TestGrownFileWhoseNewLinesEqualThoseOfAnotherIsStored` failed with the first version.

Cost, by reading: one read of 100 events for a file that has grown, if its stream has no other writers. The first import of a file reads up to 100,000 events or 32 MiB.
With an unreachable archive, that tester measured 15 s of retries before such an import.
A new log that so far equals the start of an earlier one is refused until it differs.

## Still open

- Without a read grant, an import cannot skip the events of other writers. After three conflicts it drops the condition, because a refusal would stop such importers for good.
- A shorter copy is not found without a read grant, behind the bound of the search, if another file has ended at the same index, or if the longer import is deleted and unreachable. A refusal after a failed read would stop imports at a cut-off site.
  An ID from the digest of the first lines would need no read, but an earlier client that completes the import would store that line again.

The known-issue tests in `internal/cli/importer` have an import without a condition, and an older copy without a read grant.
