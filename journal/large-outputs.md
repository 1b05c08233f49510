# Large outputs

## Problem

An output above 16 MiB stayed in one worker's `--output-dir`. A 120 MB model could not reach a site, a second worker of the same realm failed until it was quarantined,
and nothing deleted replaced files. Raising the limit of events is no answer: one 15 MB output in the ordered log delayed a job definition by 56 s at 2 Mbit/s.

## Design

The invariant: a chunk is named by its hash and verified at every read, so a fault makes an output unavailable, never wrong. The log has only the root's hash, in the `uri`.

| Question | Chosen | Rejected, by reasoning and not by measurement |
| --- | --- | --- |
| Chunk boundaries | 512 KiB, and before each large file of a directory | Content-defined boundaries would also share chunks after an insertion within a file. They need a rolling hash, and a retrained model changes in place or entirely. |
| Deletion | A directory per instance, deleted whole; hard links share chunks | Mark and sweep needs every live manifest on every node, and one unreadable manifest stops all deletion. |
| Authorization over a link | The request has the path from the root, which the owner checks against an exported record | A read by hash alone would let a site confirm a guess of hidden content. |
| An input that is still in another realm | The scheduler waits, and the leader fetches | A worker that waits holds a slot during a cut, and uses the job's timeout. |
| Yielding to events | A window that follows the queueing delay, as in LEDBAT | A fixed window either leaves a fast link idle or fills the queue of a slow one. A third TCP connection would compete as an equal. |

## Measurements

Real processes and the link proxy on one shared 32-core machine, at a load average of 100 to 400. Each is one run with random data, driven by the fixture of `test/e2e/large_outputs_test.go`.

**1 GB through cuts.** One node at headquarters, three at the site, 200 Mbit/s and 50 ms. Every 15 s the link failed for 3 s, alternately with resets and silently.

| Version | Chunks of 1,908 at each cut | Result |
| --- | --- | --- |
| Each resumption reread and synced every stored chunk | 298, 305, 336, 674, 683, 683 | Stopped after 87 s |
| The fetch remembers its stored chunks | 382, 603, 853, 1,268, 1,705 | Complete within 87 s |

The wrong guess was that skipping a chunk is free. It cost a read and a directory sync on each of its nodes, which on a busy disk took longer than the link stayed up.
After the second run the site was cut off, and a job there verified the model's hash in 19 s. The peak resident memory was 94 MB for a node and 78 MB for a worker.

**A job definition behind a 60 MB output,** at 2 Mbit/s and 600 ms, with three nodes in each realm. The time runs from `ApplyJobs` at headquarters until `GetJob` succeeds at the site.

| Run | Without an output, s | Behind it, 18 samples, s | Output, Mbit/s |
| --- | --- | --- | --- |
| Beside the first 1 GB run, at a load average of about 400 | 0.5–0.7 | 14 of at most 1.64; then 9.05, 4.47, 2.39 and 3.36 in a row | 1.9 |
| At about 100, with the final window | 0.7–0.9 | 0.73–1.47 | 1.6 |

The cause of the four slow samples was not established. The machine was stalling on I/O at that time.

The first window took the ping time for the delay of an empty link. A piece's own transmission time then counted as a queue: in virtual time it used 36% of 0.5 Mbit/s.
With the shortest delay of a piece it uses 79%, 86% and 84% of 0.5, 2 and 50 Mbit/s, with a queue of at most 276 ms (`TestChunkWindowFillsALinkWithAShortQueue`).

## Found by an independent model tester

| Fault, on real processes | Fix | Rejected, by reasoning |
| --- | --- | --- |
| A site was cut off after its record had reached headquarters, but before its 3 kB directory. A report then ignored `optional_after` until the site returned. | An optional input without its chunks counts as not built, in the scheduler and in the evaluator. The poll for arrivals keeps its fetch running. | Omitting it in the scheduler alone: the evaluator would call each new report stale, and the rebuilds would not end. |
| A planned switch printed "nothing is lost" and lost every chunked output of headquarters. | A standby treats every partition of the primary as a declared input. | Waiting for the chunks during the switch would keep headquarters fenced for as long as the transfer takes. It now [fetches them before the fence](bug-promotion-losses.md). |
| A want with six lost inputs failed: each run reported only the first, and three runs may cause a rebuild. | After one lost input, the worker reads the others and reports all. | A higher limit still costs one run per input. |
| A directory with a name that is not UTF-8 failed with "invalid argument". | The archive is written without `fs.FS`, which refuses such names. | |

## Open

- A standby's leader lists every partition of headquarters every 2 to 30 s and keeps an entry for each. That cost was not measured, and its lag does not include chunks.
- Nothing above 1 GB was run.
- Jitter above 100 ms counts as a queue, and shrinks the window to 16 KiB per round trip.
- The repair replaces missing files. It finds a damaged one only when that is read.
- Each node reads the state of each of its instances every 30 s, which suits thousands of them, not millions.
