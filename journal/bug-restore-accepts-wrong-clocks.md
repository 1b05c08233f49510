# A restore accepts wrong system clocks at once

**Found by** an independent model tester: `restore --from-mirror` on machines whose clocks were a year ahead, or in 1970, with headquarters
linked. Commit times stayed a year ahead for good; in 1970, timely partitions were tainted as early. A restart with the same clocks was safe.

**Cause.** The first checkpoint of a realm took its time from the system clocks. The realm clock then compared them with that time, and so confirmed them.

**First fix.** A restored realm's first checkpoint got the last restored commit time, so that the rules for a restart of all nodes applied.
We took its cost, old commit times after the restore of a backup of over 30 days, for rare. A second tester showed that a headquarters that
only collects has such an old last event with a fresh backup: on correct clocks, 22 of 100 appends were dated 40 days back.

**Fix.** The first checkpoint has the system time and a gap back to the last commit time, marked as a restore's. The clock then follows the system clocks,
however long the gap, unless a linked realm contradicts them. The mark is an optional JSON field; without it a gap counts as a restart's.
The same tester then set the only site's clock 2 h back: the restored headquarters continued from its last event, 10 days earlier. It now continues from
the earliest contradicting clock. That is still 2 h off in this case, since one realm against one cannot show whose clocks are wrong. It is a known issue,
and that script still shows it. We kept the fix: the old bug needed only new machines without NTP, and its commit times stayed wrong after the correction.
A third tester restarted a site within 5 minutes of its restore, on clocks a year ahead. The mark lifted the limit of 30 days for that new outage too; it now does so only for the gap.

**Options left out.** A refusal in `restore` has no second clock to compare with when it reads a file. The commit time is not used if it is
later than plausible system clocks: after a corrected error it stays in the future, and the realm would fire early ticks at each restore.
Clocks that are behind are therefore still accepted, but a restart accepts them too, after `clock_step_delay`. Without links nobody can
contradict the clocks, so waiting would gain nothing.

**Tests.** `TestRestoreOnWrongClocksKeepsThemOutOfCommitTimes`, whose three cases fail without a fix, and
`TestRestoredClockFollowsTheSystemClocksUnlessALinkedRealmContradictsThem`. The scripts of the first two finds pass.

**Cost.** A realm with links whose last restored event is over an hour old waits for a link: appends for up to 10 s, schedules for up to 5 minutes.
