# A site without a majority shipped from its shorter log

**Found by** an independent model tester.

**Symptom.** Three of five nodes were down. The survivor that lagged had the link, so headquarters stayed at position 2, while the other had committed 102.

**Cause.** Nothing replaced a degraded link, and reports did not have the end of the own log.

**Fix.** They do now. Without a majority, a node with a longer log than the link's node dials a new link.

**Test.** `TestSiteWithoutAMajorityShipsItsLongestLog` in the simulation.

**Cost.** One more field in reports. A survivor that has restarted still ships nothing until a majority has confirmed its disk; a salvage has its events.
