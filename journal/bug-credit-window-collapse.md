# On a busy host, shipping fell to 16 KiB per round trip

The [test of lasting faults](lasting-faults.md), which a model wrote, failed without any fault while 17 MiB were appended to each realm. The load was cut to 2 MiB, and the cause left open.

**Measurements.** No fault, 17 MiB per realm, one run each, on a shared host with 32 cores and ext4. The load average includes other users.

| Fleets, cores | Window | Load average | Rounds at 16 KiB | Fleets with a failed shipping probe | With a failed build probe |
| --- | --- | --- | --- | --- | --- |
| 8, 32 | Old | 13 to 68 | Not logged | 0 of 8 | 0 of 8 |
| 4, 4 | Old | About 65 | Not logged | 4 of 4 | 4 of 4 |
| 4, 4 | Old | 110 | 86% | Not counted; interruptions of 27 to 30 s | Not counted |
| 4, 4 | At least 192 KiB | 256 | 0% | 0 of 4 | 4 of 4 |
| 4, 4 | Fixed as below | 188 | 13% | 0 of 4 | 4 of 4 |

In the first run no core was idle for 10 s, and the disk wrote 400 to 500 MB/s. In the second, appends and forwarding never failed.

**Wrong guess:** the pacer. Its limit was two cores, the transfers had used under 0.4 s of it, and the goroutine dumps showed every transfer waiting for its socket or for input.

**Cause.** A log of each round showed a median base round trip of 2 ms and a median round of 45 ms. The credit window took the delays of the hosts for a queue, and shrank to its minimum.
There a whole window arrives in one read, so the next round starts with nothing in flight, measures a rate of 0 and keeps the minimum: 360 kB/s. Each probe waited behind the bulk events.

**Fix.** A round that starts with nothing in flight cannot have met a queue of its own transfer. It doubles the window, up to the initial 192 KiB.
A minimum of 192 KiB was rejected by reasoning: it would queue 786 ms in a modem of 2 Mbit/s.

**Tests.** `TestWindowRecoversIfABusyHostDelaysEveryRound` failed before. `no_inodes` has its 17 MiB again, and passed 12 of 12 with four fleets at once on tmpfs, with interruptions of at most 1.5 s.

**What remains.** With a shared core per fleet, builds between the realms still exceed the 4 s of a probe. That was not traced. The suite gives a fleet three cores.

**Cost.** Where a slow link delivers the whole minimum window in one read, the window can double for a round. The limits of the link model's tests are unchanged.
