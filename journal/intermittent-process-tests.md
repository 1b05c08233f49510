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
