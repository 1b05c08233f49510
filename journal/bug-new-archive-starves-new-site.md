# After a new archive, a new or restored site gets no event of headquarters (open)

**Found by** an independent model tester.

**Symptom.** Headquarters had deleted own events, none of them exported, lost its archive and started a new one. The mirror of a site that was added or restored later stayed at position 0.
`realmlog status` at headquarters called the site healthy; only the site's log had the error.

**Cause.** A filtered transfer reads the log from position 1, which only the lost archive had.

**Fix.** None was attempted yet. The tester suggests that a filtered copy skips the lost prefix, and that the site's health shows the transfer error.
The lost prefix may have exported events, so the copy would have to refuse those streams.

**Test.** `TestKnownIssueNewSiteGetsLaterExportsAfterANewArchive`, which also checks that the transfer works while the archive is intact.
