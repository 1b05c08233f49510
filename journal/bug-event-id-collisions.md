# Colliding event IDs stopped all appends

**Found by.** An independent model tester.

**Symptom.** Eight valid appends of 10,000 chosen IDs stopped a realm for over 30 s, and again after a restart.

**Cause.** The ID index used XXH3 with a public seed, for which a prefix makes the next 8 bytes irrelevant. Apply compared each new event
with all earlier ones.

**Fix.** The index uses SipHash-2-4 with a random key, which is in the footer of each run. Runs without the key are rebuilt from the log, so
a log that already has such IDs recovers. The key masks the footer's chain hash instead of raising its version, so the earlier release
rebuilds the runs too, instead of refusing to start. Deletion checkpoints keep the public hash: they must be equal on all nodes, and a
collision there costs no time.

**Test.** `TestIDsThatCollideInThePublicHashHaveOneCandidateEach`, `TestVersion2RunsWithUnkeyedIDsAreRebuilt` and
`TestRunsWithKeyedIDsAreKeptAndFindEveryID`.

**Cost.** On a loaded host, in three alternating runs: `BenchmarkHashID` 10.1, 11.2, 10.9 ns before and 42.3, 38.9, 42.3 ns after, twice for
each event. `BenchmarkApply/batch=256/proposer=false` 1,821, 1,610, 2,029 ns before and 1,677, 2,152, 1,957 ns after, which is within the
noise. The first start after the upgrade rebuilds the own index, at 595 ns for each event in one run of `BenchmarkLog/rebuild`.

**The same mistake.** By reading, colliding stream names or event types made a memtable's dictionary quadratic; that was not tried on a
node. After one probe of more than 400 slots, the dictionary moves to a Go map. `TestCollidingNamesDoNotLengthenProbesWithoutBound` shows it.
