# Dependency cycles and taint cascades

The options here were compared by counter-example; only the chosen ones were built. [Wants for inputs](build-graphs.md) and
[what waits for a taint](taint-reach.md) were redesigned later.

## Cycles

A cycle can span realms, and no scheduler sees the whole graph.

- A search of the local graph misses cycles through another realm.
- A list of ancestors in each input's want finds a cycle from one root. If three partitions of a cycle are wanted at once,
  each input already has a want with one ancestor, and no list ever closes.
- One want per input and per root finds every cycle, but multiplies the wants by the count of roots.
- Chosen: wants are totally ordered by priority, root and ancestors. An input's want carries the best rank of its parent
  and is replaced when that changes. The best rank travels around any cycle and meets itself. The same rule gives priority inheritance.

## Cascades

- One atomic append is limited to 10,000 streams, and one model at headquarters can have more consumers.
- Chunks from downstream to upstream keep every prefix of the log consistent, but need a condition on each consumer list
  and a new search for each chunk.
- Chosen: breadth first from upstream, with the frontier in the taint's stream. An instance's consumers are read after its
  taint has committed, when no run can add one. A consumer still shows as built until the step that reaches it, which is
  before the request returns. The scheduler starts no run during a cascade; otherwise a partition with a shallow and a deep
  tainted input would be rebuilt twice.

A rebuild's want carries the discovered inputs of the tainted instance, so the job does not run once only to report them
again. Reading them from the partition's record for every want was rejected: one misspelled input would fail all later
wants, even after the script was corrected.

## Backfills

Priority alone does not protect scheduled work, because it cannot free a slot that a long backfill run holds. Preemption
would discard work. So backfills leave a tenth of the slots unused, which costs them up to a tenth of their throughput.
