# After a new archive, a new or restored site gets no event of headquarters (open)

**Found by** an independent model tester.

**Symptom.** Headquarters had deleted own events, none of them exported, lost its archive and started a new one. The mirror of a site that was added or restored later stayed at position 0.
`realmlog status` at headquarters called the site healthy; only the site's log had the error.

**Cause.** A filtered transfer reads the log from position 1, which only the lost archive had.

**Fixed: the status.** A mirror whose transfers over a link have failed for 10 s, while that link offers later events, is now the problem `transfer_failing` in the site's health, with the error.
That covers every cause, and both directions. The report uses its existing field `problems`, which earlier builds overwrite, so both realms need this build.
`TestHealthNamesATransferThatALostArchiveBlocks` and `TestHealthNamesASiteWhoseDeletedEventsHeadquartersLacks` fail without it.

**Open: the transfer.** The tester suggests that a filtered copy skips the lost prefix. That was examined by reading and not built.
Placeholders for the prefix are not enough. The receiver turns each event whose version does not continue its stream into a placeholder too, and its coverage would then call that stream complete and empty, which is a wrong answer.
The selection would have to record the gap so that every node refuses those streams, and that needs format version 3. Jobs that were defined in the prefix would still be missing.

**Test.** `TestKnownIssueNewSiteGetsLaterExportsAfterANewArchive`, which also checks that the transfer works while the archive is intact.
