# Replay as stored blocks

## Problem

A Go consumer on another machine replayed the merged order at 234,000 events/s, so the 200 million events of a catch-up took
14 minutes. The leader decoded every event (1,650 ns) and sent 330 bytes for the 30 on disk, over one connection.

The rooflines on the test machines: four nodes deliver 510 to 600 MB/s to one machine, or 17 to 20 million stored events/s.
Decoding takes 500 ns, so 8 cores allow 16 million/s before the tunnel and the consumer take their share.

## Design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who checks the start, the head and errors? | Ordinary pages, before and after the blocks. Any failure returns to pages at the last delivered token | A second implementation of tokens, restores and consistency |
| Who switches? | The node ends the page stream when it could plan. A short replay makes no further call | The client: by its cancellation, the leader has filled a window of 4 MiB |
| Push or pull plans? | Pull, so plans are fresh and grow when the consumer is slow | Push: plans are too small for flow control to batch them |
| Which node plans? | Any. The first plan is linearizable, and each later one requires the head of the previous | Stale plans: a lagging node would return events that a resolved fork has abandoned |
| Edges of a range | Whole blocks, unless they are not committed | Fragments, each of which costs a decode, a hash and an encode |
| Part of a grant, selective filter | A block of only those events, with their positions | Protobuf events, ten times as long |
| Decoder | Columns straight to events | Rows first, as in the node's cache: one more copy of every byte |

Only the chosen column was built. The options below were built and measured.

## Results

Five headquarters machines and one consumer, each with 8 cores, 2 to 4 ms apart through user-space tunnels. 40 one-node sites
shipped 5 million events each, and each segment was on three nodes. Every complete replay matched the sites' acknowledgements.
Commit e999660; one run per row.

| Replay of 200.2 million events | Million/s | Node CPU, ns per event | Client CPU, ns |
| --- | --- | --- | --- |
| Reused buffers, page cache dropped | 6.47 | 250 | 738 |
| Reused buffers, cached | 6.77 | 227 | 719 |
| Unchanged iterator with Go's default garbage collection, page cache dropped | 5.78 | 254 | 878 |
| TLS, reused buffers, page cache dropped; a second data set | 7.67 | 197 | 638 |

The client's profile: decoding 69%, of which templates 42% and UUIDs 7%; verification 16%, which is 73% of its one goroutine.

**Node CPU misses 150 ns.** The figure is all CPU time of five processes during the replay. In 3 s without a replay they used
0.65 cores, which would be 97 of the 227 ns; the leader, which served no block, used as much during the replay as before it.
On loopback the total is 56 to 68 ns with three nodes, and 101 to 112 ns with five and 10 to 30 origins. There, 58% of a node's
profile is gRPC's writer, with 41% in the socket write, and 19% is reading and checksumming blocks.

### Groups and Arrow

A second set of machines, at commit cd8b2dd, with 201.6 million events. One consumer with reused buffers and a dropped page cache reached only
4.71 million/s there, at 427 ns on the nodes and 1,042 ns in the client. Both rose, which suggests slower hosts, but the commits were not compared on one set.

| Group of 8 machines, by origin, in the order of the runs | Million/s | Node CPU, ns per event |
| --- | --- | --- |
| Reused buffers, page cache dropped | 17.5 | 285 |
| Allocating, cached | 28.4 | 213 |
| Reused buffers, cached | 26.1 | 226 |
| Reused buffers, page cache dropped | 23.0 | 252 |

Plain TCP delivered 3,060 MB/s to those machines, so the network was not the limit.

pyarrow read 12 million events with zstd from a follower, and checked that cursors and positions have no gaps. Each design ran twice on each of two nodes:

| The node builds the batches from | Million/s | MB/s |
| --- | --- | --- |
| Ordinary pages, as built | 1.14, 1.18, 1.40, 1.39 | 75 to 91 |
| Plans and groups, `experiments/arrow-from-blocks` | 1.56, 1.53, 1.66, 1.55 | 107 to 115 |

**Both miss 2 million/s.** Python took 530 to 600 ns per event, which allows 1.8 million/s. At 66 bytes per event the target also needs 130 MB/s,
the most that one node delivered in the table below. The second design is not used: it reserves 96 MiB per request by an
estimate, and decodes outside the scheduler that protects appends.

### TLS, real data and the misses

A third set: five 8-core nodes, one 8-core consumer and seven with **4 cores**. It held 100 million uniform events with TLS, and then
30 million of the three public data sets without. One value per run; the designs are in `experiments/replay-cost`.

| Million events/s, all verified | Uniform, TLS | Real data |
| --- | --- | --- |
| One consumer, reused buffers | 7.2, 7.5 | 6.3, at 273 ns on the nodes |
| Group of 8 by origin, page cache dropped | 13.6, 12.0 | 16.3 |
| The same by stream | 2.1 | |

A group ends with its slowest member: by origin after 7.3 and 8.3 s, when the 8-core member had finished its eighth after 2.9 and 2.5 s.
Shards do not move to a member that has finished. By stream, blocks do not stay whole, and two members took 4,800 and 6,100 ns per
delivered event instead of 800. That key is for slow handlers, not for a fast replay.

**Node CPU** misses 150 ns with every design:

| Design, with TLS, in the order of the runs | ns per event |
| --- | --- |
| As built, while `perf` sampled it | 279 |
| The build scheduler polls no mirror (`no-import-polls`) | 218 |
| Groups 1.5 times as large (`large-groups`) | 230 |
| As built | 235 |

On the four followers, fetching and checksumming blocks is 21 to 28% of the profile, gRPC's writer 21 to 26%, Go's scheduler and
its monitor thread 20 to 23%, AES 3 to 6%, and the scrub 2 to 5%. The idle nodes used 0.55 cores, or 74 of the 235 ns. Polling 40 mirrors
for build requests is 14% of the leader's profile. Skipping unchanged mirrors would gain at most those 17 ns, and only while sites append nothing, so it was not built.

**Python** also misses with a third design. On the real data, one request gave 0.92 and 1.93 million/s from two different nodes. Eight
threads that read ranges of 250,000 cursors gave 1.29 and 1.73 from four nodes, and 1.51 from one. Python took 510 to 665 ns per event, and
even with threads used less than one core. We had expected them to scale, and did not find what serializes them.

**Appends beside 21 full replays** of the real data had a p99 of 30.9 ms, against 12.7 before: 2.4 times. Holding the scheduler at its
minimum share (`minimum-share`) gave 50.9 against 14.5 ms, and made the measured replay a third longer. The nodes used only 4.4 of their 40 cores,
so their CPU is not what appends wait for. The appending process also ran one of the replays, through the same tunnel.

A filtered fetch decoded its blocks on several goroutines, although the scheduler had admitted it for one core: 15% of a loopback
profile was outside the admitted steps. It now uses one. The rest of that profile is decoding (30%, with those goroutines), the index (25%) and encoding (15%).
The effect on the p99 is not known: 21 replays that match 6% of 100 million events exceeded the run's 70 s with both designs (`parallel-selection`).

### Profiles of the misses

Commit 18063d7, five nodes on loopback without TLS, 16 million uniform events of 40 sites. The host was shared, and each profile is one run.

| Process | CPU time | Profile |
| --- | --- | --- |
| Python, one request with zstd | 853 ns per event | libzstd 57%, including 7% for its checksum; `memmove` 14%; the interpreter 12%; the kernel 6%; Arrow 5% |
| The five nodes during such a request | 3,270 ns per event | zstd 39%; reading and decoding blocks 21%; Arrow batches 11% |
| Two members of a group by origin, reused buffers | 949 ns per event | Decoding 63%, including 26% for the text of templates and 5% for UUIDs; verification 15% |
| The five nodes, idle and without sites | 0.49 cores | The leader's polls of the mirrors for build requests 26%; answering forwarded reads 23%; Go's scheduler 16%; the multiplexer's loops 17% |

An event has 397 bytes as Arrow and 84 with zstd. `curl`, which decodes nothing, received 2.1 million events/s with zstd and 2.3 million
without, so a faster reader alone would barely reach the target. [Later designs](arrow-and-parquet.md#designs-for-2-million-eventss) reach it on one machine.

**The estimate of 17 ns for the polls was probably too low.** The leader forwards the read of a mirror that it does not store, so a poll
also costs another node, and together they are half of the idle profile. Each forwarded call creates a new gob encoder and decoder:
gob is 33% of that profile, and compiling its decoders alone 16%. Forwarded reads now use the binary encoding of the other peer requests.
On five pinned nodes of one machine with 40 placed mirrors, in three alternating runs, the idle nodes used 0.30, 0.27 and 0.29 cores instead of
0.40, 0.40 and 0.44. Two replays per run cost 113 ns per event (85–117) instead of 122 (111–132). That was not measured on separate machines.
A skip of unchanged mirrors is not built, because it gains nothing while sites append.

Two designs for a member's decoder are in `experiments/replay-decoder`. One member with `GOMAXPROCS=4` verified all events, in four alternating runs at a host load of 15:

| Design | Member, ns per event | The unchanged nodes in those runs, ns |
| --- | --- | --- |
| As built | 543, 539, 535, 478 | 164, 157, 172, 144 |
| One table lookup for a number below 10,000 (`short-numbers`) | 410, 562, 524, 411 | 124, 164, 167, 121 |
| UUID text in words of 8 digits (`uuid-words`) | 449, 494, 446, 417 | 123, 147, 134, 123 |

The member's time follows that of the nodes, at 3.1 to 3.6 times with every design. So these runs show the host's load and no gain,
and neither design is used. They have not been compared on separate machines or with TLS.

### Transport

`experiments/replay-transport` fetches 512 KiB with 16 calls in progress. MB/s in two runs:

| | One node | Four nodes | Client CPU with four, ns per byte |
| --- | --- | --- | --- |
| gRPC, one connection per node | 66, 65 | 561, 604 | 3.1, 3.0 |
| gRPC, four connections per node | 132, 128 | 531, 517 | 3.0, 3.2 |
| HTTP/1.1, 16 connections | 128, 92 | 520, 507 | 2.5, 2.7 |

With several nodes, neither more connections nor HTTP is faster, and HTTP would save 15 of 720 ns. So fetches use the
client's existing connections. A client that reaches only one node would gain from more of them.

Received MB/s in the first 4 s of a replay with TLS, one run each. Once the client is the limit, none of these matters:

| As built, twice | 4 fetches | 48 fetches | Groups of 128 KiB | Window of 256 KiB |
| --- | --- | --- | --- | --- |
| 220, 227 | 229 | 253 | 207 | 229 |

### Appends beside 20 replays

At 200 appends/s for 12 s, p99 was 8.0 ms alone, 17.7 ms beside 20 full replays on five machines, and 10.5 and 14.9 ms beside replays that match
6% and 0.6%. The first misses the target of 2 times. The leader served under 5 MB of blocks, but used about one core; it was not profiled.
The scheduler has changed since. [replay-interference.md](replay-interference.md) has a later trace and further designs.

### Faults

A follower was paused in the third second of a replay, and the leader killed in the sixth. In intervals of 200 ms, the consumer received
about 270 MB/s. The lowest interval was 206 MB/s after the pause, and 128 MB/s after the kill.

A timeout alone does not find a node that answers in 150 ms instead of 10, so the hedger also compares the nodes' mean durations.
An idle leader then looks best, so it ranks last while any other node answers.

### Filters

`BenchmarkFetchGroup`, per position of the log:

| Matching events | ns | Bytes |
| --- | --- | --- |
| All, as stored blocks | 3.7 | 28.2 |
| 6% | 293 | 1.6 |
| 2% | 216 | 0.6 |
| 0.6% | 185 | 0.2 |

A selection costs the node 50 to 80 times more, because nearly every block has a match, and saves the link 17 to 140 times.
The index lookup was a third of the profile. Reading 2,048 matches per lookup instead of 512 gained nothing: 317, 223 and 194 ns.

### Short replays and large events

On a loaded host, in ms, this build and the release alternating: 10,000 events took 13 to 31 against 11 to 26, 25,000 took 21 to 36
against 19 to 32, and 40,000 took 23 to 40 against 23 to 32. That is within the noise. Below about 20,000 events there is no further call.

Events of 10 KB were three times slower than the release: 300 MB took 620 to 1,370 ms against about 260. The first guess was that the rest
of a truncated range was fetched sequentially. Fetching it concurrently changed nothing by itself. The cause was the scheduler, which
started at a quarter of its share; with the full share the replay took 300 to 420 ms.

## What failed

**The first run on separate machines did not finish.** After 335 s, 16 of 40 sites had been seen replayable, the leader had used
1,211 s of CPU, and no node had served a block. Loopback never showed it. Every event needs its history, and a node without the
segment asked the holder's index for `REALM/$realm`: several round trips per origin and watermark, one origin after another,
and each made the holder index its backlog. Now the holder returns its cached lineage in one call, the calls run in parallel, and an
unfiltered page extends the lineage from its own events. The next run took 44 s, with the consumer 0.2 s behind. It also had other fixes
to placement, the new scheduler and less live load, so the share of this change is not known.

The same change checks a token's points against the cached lineages without opening each mirror. An empty merged page of
200 origins fell from 104–138 µs to 80–90 µs. The release, without tokens, takes 20 to 22 µs.

Importing the block decoder broke the Go client's build on macOS, through `vfs`. Its Linux files now have build tags, and `make lint` checks that build.

## Checks

Every replay in the state machine's tests is repeated through plans and groups, and must give the same events and tokens.
Two planted bugs were found by each test that should find them: stored blocks despite a partial grant (unit, security and fault
tests), and a planned cursor that is one too high (unit test and simulation).

The fault suite's extended load replays as Arrow in each content encoding, half of the time as the user with a partial grant. Its short plan
found both planted bugs: a stream that is encoded with an admin's grants, and a record batch that loses its rows after the 999th.
