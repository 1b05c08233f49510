# An oracle for builds

## Problem

Each build test checked one scenario, and the system simulation only that wants end. Nothing compared the scheduler's
answers with the specification, so a partition that stayed built after a late event failed no test.

## Options

| Option | Result |
| --- | --- |
| Add the checks to `test/simulation/system` | It also simulates consensus and disks, which the rule does not need. It got sources and optional inputs, but no oracle |
| Step the scheduler alone | Omits queries, want creation and the export filter, where several of the bugs were |
| **Run the whole orchestrator of each realm in a synctest bubble, without consensus** | Chosen. About 110 ms of CPU per seed |

Each append blocks until the simulation commits it, so the seed decides the order. Two other sources of nondeterminism were
the phase of the polls and the event IDs of clients. A third showed only on a starved host: the scheduler polled a check of sources
directly after starting its goroutine. With a random delay at that poll, seeds diverged before the fix, and 60 of 60 agreed after it. Background reads of mirrors still end in varying order, in about a fifth of their seeds.

## The oracle

It computes a partition's state from the facts of the logs, with no index and no cache. One exact answer was a wrong guess: a realm
may know more than it must. So each answer lies between the state under the facts that the realm must know, and that under all facts.
A run's output is a hash of what it has read. Once the faults stop, each wanted partition must equal a build from scratch.

A realm need not know:

- another realm's source event before its owner has published the mark, or its taint before the owner has applied it;
- for a run or an internal want, what a mirror got since the last poll;
- with background reads, what a mirror got since the last want of a run. Such a run can start on a tainted input, and is canceled at the import of the taint.

A client's want without a flag must also reflect [what the owners of its lineage knew](build-confirmations.md).

It omits consensus, relays, the archive, jobs that sites define, canceled runs and the earlier release's binary.

## What it found

With the earlier release's scheduler, 246 of 300 seeds fail. With the new rule it found these, among others:

- A query ignored source events that the search had not reached.
- An instance that a restore had lost stayed valid for its consumers.
- Job versions were not compared across a link, or in a replaced instance.
- A taint that its owner had applied also tainted the owner's next instance.
- A want was confirmed while a mirror lacked its lineage after a restore.
- A rebuild was lost after a failure, a canceled run, a restore or an undone retirement.
- After a resolved fork, a run read a lost instance whose record was cached beyond the cursor of its mirror's changes (3 of 1,500 seeds with restores).
- The search for late events never became idle with two remote sources and background reads.

## Mutations

Of 23 one-line mutations of the rule, 16 failed within 131 seeds, and 12 of those within 20. These survived 368 seeds:

- never set `unconfirmed`
- drop a canceled rebuild
- let a taint skip earlier runs
- do not rebuild below an invalid ancestor
- ignore an undone retirement
- let a taint cancel no reader
- count an input that is not mirrored as fresh

The oracle later gained a final cut with a liveness check, chunks that arrive after their records, a wider export, and checks of applied taints, canceled rebuilds and cut-off realms.
Five of the seven now fail within 60 seeds. The fourth and the last still survive the default seeds.

Of 10,200 new seeds, three disagreed. One was a [bug](bug-old-version-fails-later-want.md). In the other two the system errs on the safe side, and neither it nor the oracle was changed:

- `TestWiderExportsAgreeWithTheOracle`, seed 7001275: a taint of an instance that an earlier failure had read also taints a later failure, which is then repeated.
- `TestRandomPipelinesAgreeWithTheOracle`, seed 7000460: 20 ms after a resolved fork, a run omits an optional input that is fresh, and requests it.

Of 10,200 further seeds, four disagreed. Three were bugs and are fixed. In seed 8002304 of `TestRandomPipelinesAgreeWithTheOracle`, 50 ms after a resolved fork, a want has no flag although its instance omits an optional input that is built. Its [cause](bug-omitted-input-behind-mirror.md) was found later.

Of 13,000 later seeds, 39 failed because the oracle allowed a held input only in a cut. It now also allows one whose transfer the run's want has awaited.
Two were bugs, of [the audit](bug-audit-awaits-export-for-good.md) and of [the polls](bug-step-back-delays-polls.md). In seed 9201259 of `TestRandomPipelinesAgreeWithTheOracle`, a want fails by the failure of an input
whose own input had been replaced during that run. The want is repeated once the input is built. That was not changed.

An independent model checker found that allowance justified, but too loose: it did not require the flag `stale`. The check `want_held_input` now does. In 300 seeds, it catches a run that drops that flag 15 times,
and a want that drops it 7 times; neither was caught before. Disabling `limitToAwaitedOutputs` still goes unnoticed.

Of 10,000 seeds before that check, four disagreed, and remain open:

| Seed | Disagreement |
| --- | --- |
| 9505330 | After clock errors, cuts and failovers, a partition of an early tick stays built. The code before these changes fails it too. Its tick has position 12, but the recorded range starts after 18 |
| 9505217 | A site shows a partition as `stale` although its own pending taint reaches it through partitions of headquarters. The earlier code fails it too |
| 9505842 | A taint reaches a later failure, as in seed 7001275 |
| 9601488, with a final cut | A run reads a held input without a cut, directly after steps of the clock, and records that it is stale. Probably the step made the owner seem cut off |
