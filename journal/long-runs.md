# Long runs and repetition

Each package's own tests passed long before the system was right. This records what only volume found.

| Run | Commit | Result |
| --- | --- | --- |
| Simulation, 98,000 seeds read of 100,000 | 9b64811 | 32 failures, none with a lost event |
| Simulation, 100,000 new seeds | 1130f9d | 1: a watermark on two of five nodes |
| The same | 653f800 | 2: a committed event was replaced; a mirror was never repaired |
| The same | 006953e | None |
| Fault suite, one hour, 6,573 faults, 8.3 million events | 5268c2f | No violation |
| Fault suite, 30 minutes planned, seed 1918030168 | 653f800 | A worker exited after 12 minutes |
| `make audit`, new seeds: 15, 15 and 20 runs | 991fbe8, 653f800, 006953e | No violation |
| `make test` on 20 machines with 8 cores, 6 with `-race` | 95a48e8 | 1 broken test; 3 hangs after a member's removal; 1 fork resolution undone |
| The same: 20 plain runs, 10 with `-race` | 991fbe8 | 1 timeout of the largest append under `-race` |
| The same, 20 runs each | 653f800, 006953e | All passed |
| 12 of `make test` and 8 of `make audit` | After the registration fix | All passed |
| Simulation, 15,000 new seeds | 12 commits up to 9fcc465 | None |
| Fault suite, one hour on tmpfs, seed 108974025: 6,562 faults, 8.7 million events | a274685 | No violation |
| Real power loss on five machines, with the WAL on io_uring | 9fcc465 | No violation |
| `make audit`, new seeds: 2 runs each | 849c850, 7ee5ba6 | No violation |
| Simulation, 27,090 new seeds between 9,000,000 and 9,480,000 | 1b65ba6 | None |
| `make audit`, seed 1723443365 | b0d5442 | No violation |

[simulation.md](simulation.md) has the causes of the failing seeds. The two safety faults each appeared in one of
100,000 seeds, and each was present during an earlier round that did not hit it. So one clean round is weak evidence
against a fault of that frequency. More rounds are the cheapest way to find the next.

**The worker.** It exited because another process had registered under its name. Its predecessor had been killed three
seconds earlier, on a realm that was dropping large messages. Registrations were unconditional, so the predecessor's
could commit last. They are now conditional on the stream's version. A directed test reproduces that order, and the
second one-hour run had no such exit.

**Another worker race,** from one `-race` run: a stopping worker returned a run before it had announced its stop, and the
scheduler assigned the run to it again. The announcement now comes first.

**The largest append** takes about 0.25 CPU seconds per node, and about 20 times that under the race detector. On busy
cores no attempt was applied within the 10 s proposal timeout, and each retry added 14 MB of work. The test now runs apart
from its package's other tests, with the same limits.

A later profile showed that apply was not the main cost. Over four fifths of the time was in the kernel, and the test
allocated 2.3 GB. 61% of that was the in-memory disk, regrowing WAL files while they were zeroed in chunks. The WAL
also zeroed a file that one large record overwrote at once. Under `-race`, on a host with a load average near 100:

| Build | CPU seconds | Wall seconds |
| --- | --- | --- |
| Before | 66, 87, 91 | 21.6, 23.8, 21.8 |
| `vfs.Memory` doubles a file's capacity | 46, 61, 59 | 13.8, 15.5, 14.4 |
| Also, the WAL writes no zeroes where the record goes | 68, 53, 56 | 17.4, 13.0, 15.9 |

The second change is within the noise here. It stays because each node no longer writes and syncs 14 MB of zeroes before that commit.

**A starved host.** In one `-race` run on 32 cores, `prompt_refusal` saw refusals take up to 6 s. The link had been
declared down after 5 s, and the history showed local appends taking up to 9 s in the same seconds: all packages were
running at once. `make test` now runs the fault suite after the other packages, with the same limits.

**Shared ticks delayed lease expiry.** Aligning the scheduler's poll to the process's ticks gave it a random phase. A scheduler that
lived for 300 ms then often recorded no time at all, and a dead run outlived 60 s of failovers. The test runs in virtual time, but the
phase came from the real start of the process: it failed in 20 of 40 processes, and `-count` within one could not show that. The first poll
now follows a whole interval, and 40 of 40 pass.

**The overload test had a hidden speed limit.** Under `-race` beside the one-hour run, 48 MiB of admitted appends took over 10 s, and the
test rejected the documented `outcome_unknown`. It now retries only that timeout, and gives each refused append a new ID, so a stored
refusal still fails it. A second reader found that the first replacement could hang and would have accepted a lost response.

**A link that is up for 10 s each minute**, at 10 Mbit/s and 100 ms with 750 events/s, in real time: three cycles drained
backlogs of 37,473, 37,917 and 37,901 events to 99, 93 and 76.
