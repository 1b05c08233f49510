# A site without a majority shipped from its shorter log

**Found by** an independent model tester.

**Symptom.** Three of five nodes were down. The survivor that lagged had the link, so headquarters stayed at position 2, while the other had committed 102.

**Cause.** Nothing replaced a degraded link, and reports did not have the end of the own log.

**Fix.** They do now. Without a majority, a node with a longer log than the link's node dials a new link.

**Test.** `TestSiteWithoutAMajorityShipsItsLongestLog` in the simulation.

**Cost.** One more field in reports. A survivor that has restarted still ships nothing until a majority has confirmed its disk; a salvage has its events.

## Still open: survivors that have restarted

No fix was built, because none is safe. Take a node that starts with committed events 101 to 110, reaches no peer, and finds a mirror that ends at 100.

1. Its peers are dead. It should ship.
2. While it was off, the site was restored on other machines from a backup that ends at 100, and has since acknowledged other events from 101 on, with its uplink cut.
   If the old node ships, headquarters serves the replaced history, and the live site forks when it returns. If it does not, nothing forks.

The node's disk and all that headquarters knows are the same in both cases, so no rule can ship in the first only. A limit on the downtime
would rest on the clock of a machine that was off. A survivor that kept running has the same risk, but the operator sees it during the restore.
Only the operator knows which case holds, and says so with a salvage. The events stay on the disk until then.

`TestKnownIssueRestartedNodeWithoutAMajorityShipsItsLog` shows the first case.
