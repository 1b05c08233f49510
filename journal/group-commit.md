# Group commit and forwarding

## Problem

Raft's work is per entry: four appends, four acknowledgements, four commit notices and their replies. A realm must
commit 400,000 single commands per second, and still answer a lone command without waiting for a timer.

## When the leader cuts an entry

Five nodes in one process, real disks, 330-byte commands, three alternating runs, on a host with a load average of
170–200 on 32 cores. So CPU time is inflated, and p99 (7–50 ms in all variants) measured the host.
`go test ./internal/consensus -run - -bench 'Throughput|Latency'`.

| Rule | Commands/s | CPU per command and node | At 750/s: p50; CPU |
| --- | --- | --- | --- |
| An entry per call; only the WAL groups | 8,000–63,000 | 9–38 µs | 1.1–1.5 ms; 202–251 µs |
| An entry when the previous one is committed, or at 256 KiB (chosen) | 310,000–510,000 | 0.9–1.4 µs | 1.5–1.8 ms; 198–244 µs |

At a load average of 87 the chosen rule reached 578,000/s on the leader and 682,000/s through a follower. Its profile
is 36% system calls and 28% copying and clearing memory; the Raft library's own logic does not show.

The first rule has the better median at a low rate, by up to 0.4 ms. A fixed window of two entries was rejected on
paper: the second entry is cut with one command and occupies the disk while the others wait, so the mean rises from 1.5
to 2.5 syncs. Cutting also when the leader's disk is idle gained nothing (`append-latency.md`). The threshold later became 128 KiB (`append-throughput.md`), then 64 KiB (`append-cost.md`).

## Fewer messages

Each change removed by itself, CPU per command and node at 750/s, in the same runs as the 198, 221 and 244 µs above:

| Without | CPU |
| --- | --- |
| Letting a commit notice wait up to 4 ms for the next entry, unless that follower has a request in progress | 226, 261, 275 µs |
| Suppressing the acknowledgement of a commit notice | 221, 248, 256 µs |

A new commit index causes no write of its own, until the node has been idle for 3 s. Without that one write, a lone
survivor lacked its last group in stale reads and backups until the next checkpoint.

## Outcomes after a leader change

The usual answer is "unknown" for everything in flight. Here a batch is bound to one term and numbered, and the leader
takes a node's batches in order, at most once. A proposer that applies a later term, or a later batch of its own, knows
that an unseen batch can never commit, and proposes it again. Clients of the surviving nodes see only a delay.

## A wrong guess

A follower first forwarded whenever a quarter of the recent commit latency had passed. On an idle node that average is
0, so a burst became 65,536 batches of one command. The simulated network reordered them, the leader dropped all that
were overtaken, and the retries livelocked. A follower now has at most eight partial batches in flight.
