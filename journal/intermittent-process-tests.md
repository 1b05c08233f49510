# Intermittent failures in the tests on real processes

An overload test failed about 1 in 12 runs with the race detector ([overload](overload.md)). This search looked for
others. It ran on 20 cores of a loaded machine, mostly at a load average of 100 to 220, while the code still changed.

## Runs

Repetition is slow here: `test/e2e` takes 280 to 530 s with `-race`. So two temporary builds without `-race` made rare timings common.

- **Delays:** random sleeps of up to 600 ms in syncs, and of up to 60 ms in socket writes. Later runs added up to 400 ms in
  socket reads and 80 ms before waits for a notification.
- **Elections:** the same delays, a stall of every sync on the host for 3 s in each 17 s, and a leadership transfer about every 10 s.

| Package | `-race`, on ext4 except one run of `fault` | Delays | Elections |
| --- | --- | --- | --- |
| `e2e` | 4, and 6 without seven slow tests | 7 | 3 without two or three slow tests; 2 failed |
| `fault` | 7, and 2 without the extended plans | 0 | 1 |
| `interfaces` | 11; 1 failed | 4 | 1 |
| `greenhouse` | 9 | 3 | 1 |
| `security`, `compat` | 6 each | 3 each | 1 each |
| `deployment` | 6 | 2 | 1 |
| `harness`, `dev` | 5 each | 2 each | 1 each |
| `monitoring` | 4 | 2 | 1 |
| `browser` | 4 | 0 | 0 |

The failure in `interfaces` was the known overload test before its replacement, which four of the package's runs left out.
These counts cannot exclude a test that fails in a few percent of runs.

## The main job's test assumed that the site holds no election

Both failures of `e2e` were in `TestHeadquartersReplaysWhatACutOffSiteAcknowledgedAndBuilt`. It compared the mirror with an
earlier replay of the site. In the run whose log was examined, the site had a new leader in between, which appends a
scheduler epoch, and headquarters had one event more. The test now also compares the later events and requires that they are
epochs. It then passed 20 runs with elections and 5 with `-race`.

## Wrong guesses

- **The fault plans might miss an outcome that they require.** In 10 runs, the lowest count of any required outcome was 13.
- **The fault suite's process might stall as the store's does** ([intermittent-unit-tests](intermittent-unit-tests.md)), which
  would explain the late refusals in [fault-suite](fault-suite.md). In 4 runs with `-race`, at a load average near 20, it had
  at most 960 MiB resident, sampled every 5 s, and a sleep of 20 ms was at most 121 ms late. That failure remains unexplained.
- **The tutorial might fail when its hourly schedule fires.** Three runs of `greenhouse` across that minute passed.

## Remaining assumptions

None failed without forced elections.

- `TestNewSitesJoinARunningHeadquartersAndSpreadOverItsNodes` requires an unchanged term, because that is its promise. It failed
  twice with forced transfers, and in none of 20 runs with `-race`.
- `realm.txtar` lists the members right after a removal. The removed node would answer if both others were over 100 ms slower.
  It passed 20 further runs with elections.
- `TestHeadquartersRunsAPipelineOverASiteThatIsCutOff` expects a want and its cancel, both made during the cut, to be imported
  before a run starts. It passed 20 runs with `-race`.

A later review found by reading that the last two can fail with a correct product, and removed both assumptions. The script now lists the
members on the node that acknowledged the removal, and appends through all endpoints. The pipeline test waits until every node of
headquarters has applied the cancel, because any of them can carry the link. Each then passed 20 runs, and 5 with `-race`.

## 2027-01-08: `TestNothingIsDeletedWhileTheArchiveIsUnreachable`

It failed once in CI: the read of the first event succeeded although the archive was unreachable. Six further runs
passed. Guess, not confirmed: the events exceed the budget by little, so the sum of the file sizes can pass before
anything is released, and the first event is then still local. The test now waits for a release before the fault, and
its failure message has the first local position. In one of the six runs the first status after the restart was ready
but listed no stored log; not examined.

## Coverage that depended on the host's speed

The fault run of consumer groups sometimes had no page for an HTTP member. A member lives at most 8 s and must outlive the 2 s leases of its
predecessors, and one call to a paused node costs an HTTP member its own lease. Nothing guaranteed a page within 20 s. Ten runs on two busy cores
had 37 to 89 such pages, so the failure was not reproduced. Faults and load now continue until each kind of delivery has occurred.

With a packed archive and the race detector on a starved host, 3 of 12 runs ended before the site's leader had deleted anything; 18 runs
without the detector passed. The check read the status once, and now waits, but that was not the cause: 5 of 17 further runs failed. In two,
the status kept a first local position of 1 for two minutes. In three, a site's final replay found no working uplink for deleted events.
Both remain unexplained. The plan had seed 42, three nodes per realm, batches of 256 events and the classes kill, pause, disk, outage and link.

Two further runs of that plan at 18063d7 shared two cores, and reached a timeout of 10 minutes without a verdict. One never started its load.
The other prolonged its load to 6 min 47 s and was in its final replays. They confirm no cause of either failure.

## Three failures beside 32 simulations

`.ci/run` at 0d634b9 shared the host with 32 simulation processes, at a load of about 140, and three tests of `test/e2e` failed. None showed a wrong answer. Without the simulations, all of it passed.

| Test | Cause | State |
| --- | --- | --- |
| `TestSlowOrFailingArchiveIsNotReportedAsDeletedEventsAtASite` | Its setup waited until the site's whole log was archived. The 12 last events, of a checkpoint, followed the last upload, and a quiet log may wait longer than the test. | Unchanged. Without that wait and the one for the deleted files, a read once succeeded although the archive failed. |
| `TestInterruptedSnapshotsResumeAndConvergeAtTheFullWriteRate` | The receiver caught up and was then elected, so it needed no further snapshot. | Unchanged. |
| `TestStalledSubscribersCostBoundedMemoryAndResumeWithoutAGap` | The test took 531 s, and a stalled HTTP subscription ended within an event. The guess is the node's write timeout. | Unchanged. |

[bug-ci-starved-tests](bug-ci-starved-tests.md) has the later reproductions of these failures.
