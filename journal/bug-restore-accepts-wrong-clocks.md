# A restore accepts wrong system clocks at once

**Found by** an independent model tester: `restore --from-mirror` on machines whose clocks were a year ahead, or in 1970, with headquarters
linked. Commit times stayed a year ahead for good; in 1970, timely partitions were tainted as early. A restart with the same clocks was safe.

**Cause.** The first checkpoint of a realm took its time from the system clocks. The realm clock then compared them with that time, and so confirmed them.

**Fix.** A restored realm's first checkpoint has the last restored commit time, so the rules for a restart of all nodes apply. No format changes.

**Options left out.** A refusal in `restore` has no second clock to compare with when it reads a file. The commit time is not used if it is
later than plausible system clocks: after a corrected error it stays in the future, and the realm would fire early ticks at each restore.
Clocks that are behind are therefore still accepted, but a restart accepts them too, after `clock_step_delay`. Without links nobody can
contradict the clocks, so waiting would gain nothing.

**Test.** `TestRestoreOnWrongClocksKeepsThemOutOfCommitTimes`: all three cases fail without the fix. The tester's script passes in both modes.

**Cost.** A realm with links that is restored from a backup of over an hour ago waits for a link: appends for up to 10 s, schedules for up
to 5 minutes. If the backup is over 30 days old, commit times continue from it for as long.
