# Builds for another realm resume late when two nodes lose large messages

**Found by** runs of all lasting faults. With `-parallel 16` on an otherwise idle host, 107 of 108 cases passed. In `lost_large_messages/leader_and_link_node/site-01`,
headquarters' wants for the site had no success for 11.0 s, against a limit of 10 s. The same case took 12.0 s in one of four runs on a busy host.
At a load average near 200, `lost_large_messages/leader/hq` also exceeded the limit (up to 11.0 s), and `outbound_partition/leader_and_link_node/site-01` once (10.5 s).

**Cause,** from the logs only: the new link opened after 4.8 s, but leadership moved after 7.3 s. A want and its answer then had to cross that link.
We did not find out why the leader took so long.

**Not fixed.** No fix was attempted: a change to the leader's checks could not have been tested enough any more. Nothing is lost.

**Test.** `TestKnownIssueBuildsResumeInTimeWhileTheLeaderAndTheLinkNodeLoseLargeMessages` runs the case and logs whether the delay showed.
`make test-lasting-faults` keeps its limit, so it can fail there.
