# A restore replaced the mirrors of a salvage with the shorter ones of the archive

An independent model tester suspected it from the code. It reproduced on real processes: the salvage had 1,601 events of a site, and the restored realm 701.
The rest was lost if the site was gone too, and so was a site that had first connected after the restore point.

**Cause.** A salvage without the merged order was treated like a file with only the own log. The restore took every mirror from the archive, and relied on the sites to resend the rest.

**Fix.** Each mirror of the file that continues the restore point's extends it, and a mirror that the point lacks is added. Their events follow `RealmRestored` in the merged order.
A mirror that conflicts with the point, or that a fence or a resolved fork has ended there, stays as the point has it.

**Not chosen:** a refusal, as for fork archives. Nearly every salvage is a little ahead of the archive, so it would have refused the ordinary case.

**Wrong guess.** My test ended by waiting until a site had learned that its events were archived, and timed out. Headquarters had lost the tail of its WAL,
so the site's mirror of it had forked. The test now asks headquarters.

**Tests.** `TestSalvageWithoutRaftStateAddsItsMirrorsToTheRestorePoint` on real processes failed before. `TestSalvageExtendsOnlyTheMirrorsThatItContinues` has deleted prefixes and conflicts.

**Cost.** The restore reads the whole file also if its own log is the shorter one.
