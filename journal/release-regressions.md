# What became slower after the first release

## Problem

One client must be no slower than with eaad2ed. A first measurement gave 352,000 appends/s against 415,000, but with the new, varied
default payload. All runs here use the uniform payload, and alternate on 32-vCPU virtual machines that ran nothing else.

| Three runs, in order | eaad2ed | 8734035 |
| --- | --- | --- |
| 3,072 in flight, thousand appends/s | 367, 401, 436 | 368, 387, 399 |
| 1,024 in flight | 192, 228, 236 | 205, 210, 213 |
| 750/s with one subscriber: p50, ms | 1.04, 1.06, 1.14 | 1.36, 1.25, 1.12 |
| Commit to delivery, p50, ms | 1.00, 1.07, 1.08 | 1.24, 1.15, 1.10 |
| CPU of five nodes per append, ms | 1.65, 1.65, 1.79 | 2.55, 2.36, 2.17 |
| Replay of 5,000 events, ms | 20, 9, 11 | 10, 12, 10 |
| Replay of 100,000 | 64, 67, 61 | 61, 48, 56 |
| Its busiest stream | 14, 14, 16 | 17, 20, 16 |
| Replay of 20,000 events of 10 KiB | 229, 182, 197 | 239, 381, 209 |

The largest gap is the CPU time at a low rate. The leader's profile under full load has no new large entry.

## Five system calls per commit

The checks for [lost WAL records](lost-wal-records.md#cost) add `utimensat`, `statx` and `pread` to each record, and `statx` and `pwrite` to each apply.

**Wrong guess:** `utimensat` dirties the inode block of the WAL file, so that ext4 without a journal writes it with each sync. Creating 16 files
before and after the progress file changed nothing: 2.22–2.48 ms of CPU per append, against 2.33–2.42. Without any `utimensat` it was 2.24–2.47,
and with the padding and `O_NOATIME` 2.27–2.38. Without all five calls it was 1.67–1.93, and eaad2ed had 1.64–1.96.

The cause is the one in [wake-ups](wake-ups.md): any ordinary system call wakes the runtime's monitor thread, and eaad2ed had none on its commit path.
`BenchmarkWrite` showed only 5 µs, because that thread never sleeps in a busy loop. Six runs of 2 s at 750/s, on another machine:

| The five calls | CPU per append, ms | p50, ms |
| --- | --- | --- |
| **Ordinary** | 2.41–2.51 | 1.26–1.34 |
| Raw | 1.90–2.14 | 1.12–1.31 |
| Removed | 1.65–1.98 | 1.01–1.22 |

Raw calls recover about four fifths of the CPU time, and were rejected. `utimensat` and `pwrite` can wait for the filesystem's journal, and a blocked raw call
stops the garbage collector and then the heartbeats. io_uring has no operation for timestamps. The checks prevent a loss of acknowledged events, so they stay.
They cost each node about 0.08 cores at 750/s. **Open:** a progress mark that needs no system call per record.

## Full load

Removing the five calls saved 2–9% of the nodes' CPU time with 1,024 appends in flight. Sector checksums take 2% of the leader's profile.
The check of `expected_history` took another 2%, in a mutex and a search of the lineage per append. It now compares with a cached ID;
that gain alone is below the noise of these runs, and was not timed.

| 3,072 in flight, five runs | Thousand appends/s | Nodes' µs per append, median | Generator's |
| --- | --- | --- | --- |
| eaad2ed | 348, 415, 427, 434, 441 | 20.1 | 9.0 |
| Its generator with the nodes of dae1539 | 380, 403, 409, 420, 421 | 21.6 | 9.3 |
| dae1539, with the cached ID | 353, 391, 392, 408, 407 | 21.4 | 10.4 |

The target is **missed** by 8%. About half is in the nodes. The other half comes with the new Go client and load generator, whose profile shows no single cause.
The slower read of one stream was not profiled.

## A second attempt

The Go client now encodes a batch into gRPC's buffer without a second copy, keeps the head of its queue in a cache line of its own, and neither its sender nor its receiver
reads memory of the caller to find a call's lane. These changes were not timed by themselves, and did not close the gap. Four alternating rounds:

| 3,072 in flight | Thousand appends/s | Nodes' µs per append, median | Generator's |
| --- | --- | --- | --- |
| eaad2ed | 399, 409, 425, 413 | 20.7 | 9.4 |
| **With those changes** | 393, 373, 374, 367 | 23.4 | 10.8 |
| And profile-guided optimization, from profiles of a loaded host | 381, 367, 389, 378 | 23.0 | 10.6 |
| Instead with the [removed](removed-optimizations.md) lazy chain hash and event table | 401, 389, 382, 382 | 22.4 | 10.9 |

The target is still **missed**, by 9%. The two removed optimizations explain a third of that, but even together stay below the 5% that would justify them.
