# A running site was fenced, and headquarters did not show it

**Found by** an independent model tester, as two bugs.

**Symptoms.** A follower that could not reach the node with a site's link accepted a fence of that site. And when a site that was fenced while cut off
reconnected, headquarters showed only a link that was down. The site's alarm sent the operator there.

**Cause.** A missing report counted as a missing link. A fenced link was left out of the status.

**Fix.** A fence needs the reports of a majority, and may lack only those of members that none of them reaches. It also waits 4 s, which covers a link that is moving.
Counting that time from the last contact failed: a tester showed that the contact of an idle link is outdated on other nodes and after a restart. The mirror's `fork` field names a connected fenced node and the remedy, which raises the existing alert.

**Tests.** `TestNodeThatDoesNotSeeTheLinkRefusesAFence` and `TestBothRealmsReportAFenceOfARunningSite`.

**Cost.** A fence waits 4 s. One more field in reports. A fenced site still accepts appends, as any site does whose events cannot ship.
