# After a new archive, builds between headquarters and a site stop (open)

**Found by** an independent model tester.

**Symptom.** Headquarters had deleted part of a site's mirror, lost its archive, started a new one and restarted. Wants for new partitions across the two realms then failed or stayed `pending`.
After [the fix for stream reads](bug-new-archive-hides-new-streams.md), one run of the tester's script showed that a want of headquarters for a site's partition is served.
The site's want for a partition of headquarters still stays `pending`, and a want of headquarters with an input from the site still gets 503.

**Cause** (by reading). The stream of a new partition or want has no event yet. Its head lookup reaches the lost prefix, which might have one, so it is `unavailable`.

**Fix.** None was attempted yet. Treating the lost prefix as empty would give wrong answers about streams that it had.

**Test.** `TestKnownIssueMirroredStreamWithoutEventsIsReadableAfterANewArchive` shows that lookup; it runs no build.
