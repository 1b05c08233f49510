# Export scans starved the leader

**Found by** an independent model tester (scale), as a lead: after an overload with 1,000 sites the term rose from 2 to 15.

**Question for a cluster.** On one machine the pause showed only while the emulated sites shared the cores of the nodes. With five nodes and 1,000 emulated
sites on separate machines, does an overload or a reconnection cause elections, and does scheduling the scans end them?

**Answer.** Yes to both, for an overload. Five nodes had 4 cores each, and the sites and clients a sixth machine with 8. Each site got only its own prefix, and a probe appended every 100 ms.
Each cell is one run, on virtual machines whose speeds can differ twofold.

| Phase | Before: longest pause of the probe; new terms | After |
| --- | --- | --- |
| The sites return after 1 million hidden events | 1.6 s; 0 | 0.5 s; 0 |
| 24 s of overload by 100 clients | 10.5 s; 0; 0.7 million events accepted | 1.8 s; 0; 3.6 million |
| 24 s of overload by 1,000 clients, and the next 20 s | Over 24 s; 3; 1.4 million | 7.0 s; 0; 5.7 million |

The probe competes with the overload, so its remaining pauses may be refusals or queueing; that was not measured. The lasting loss of a leader did not repeat: before the fix, appends recovered within 20 s.

**Cause.** Every link scans all new events of headquarters in its own goroutine. Only the few bytes of the result were paced, so a thousand goroutines competed with Raft.

**Fix.** A scan of more than 256 positions runs in steps of 8,192, in the new class `export_scan`. A whole batch could exceed the 100 ms after which a step loses its slot.
In the class `catch_up`, scans and backlogs would wait in one queue.

**Test.** `TestOnlyAShortLiveTailIsScannedOutsideTheScheduler`.

**Cost.** The work is still the product of links and events, and exports lag instead. A minute after the overload by 100 clients, two nodes were still scanning.
Above about 1,000 events/s at headquarters, live exports also wait for the scheduler.
