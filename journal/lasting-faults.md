# Lasting faults

## Problem

The random plans heal a fault after at most 8 s, or once one append has succeeded. They cannot see a realm whose shipping,
forwarding or builds stay stuck for as long as one node is faulty.

## Design

`TestServiceResumesDuringLastingFaults` holds one fault for 30 s on the leader, the node with the link, another follower, or two of
them, at a site and at headquarters. Probes run open loop through every healthy node. After 10 s, no probe may go 4 s without a
success. A faulty leader has the manual's time: 25 s in a restart loop, and 16 s plus one interruption in a partial partition.
The roles are forced onto different nodes, because a leader that has the link hides which role a failure belongs to.

## First run

96 cases, on a host with 32 cores and a load average of 80 to 180. Each figure is the longest time in which one probe had no success.

| Fault | Failed, of 12 | Longest interruption among the others |
| --- | --- | --- |
| Restart loop | 0 | 1.7 s |
| Stalled disk | 0 | 4.6 s |
| No space | 0 | 2.6 s |
| No inodes, with 17 MiB appended to each realm during the fault | 5 | 8.3 s |
| Outbound partition | 0 | 7.9 s |
| Inbound partition | 7 | 6.0 s |
| Partial partition | 0 | 17.0 s |
| Lost large messages | 6 | 9.4 s |

The bugs are in [bug-lasting-faults.md](bug-lasting-faults.md).

## Wrong guesses

**The bulk load was not harmless.** A lack of inodes affects only new files, so the first version appended a whole segment during the fault.
With that load and no fault, 4 of 4 fleets failed while eight ran at once; one fleet alone had an interruption of 1.3 s. The cause was
[the credit window](bug-credit-window-collapse.md), and `no_inodes` has that load again. Until then two faults replaced it, each with 2 MiB during the fault: one on new logs, and one after 15 MiB, at the end of a segment.
The first passed 12 of 12. The second failed in the 8 cases with the leader or the link node, which the first version had hidden.

**The race detector was too slow for the probes.** Four instrumented fleets on the loaded host had interruptions of 30 s. The test now starts the
uninstrumented binary. At a load average of 170, two of the four default cases then still had a remote build without a success for 4.8 and 5.1 s,
in the same seconds. So the test runs alone and needs free cores.
