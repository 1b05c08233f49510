# Parallel packing

One core at each end packed and unpacked a link, and unpacking cost headquarters 7 to 9 µs per event. At 50 Mbit/s a third of the blocks were packed.
With [3,000 sites](three-thousand-sites.md), a large site's link carried 39 to 47 bytes per event instead of 20. The targets were 3 µs per unpacked event,
1.1 × link time + 3 s for one site, 1.5 million events/s uncapped on four cores, and 15% fewer bytes on data that the model was not tuned to.

**The machine was shared.** Its load was 45 to 240 on 32 cores, and its host at times withheld half of them. Sizes are exact; compare times only within a table.

## The roofline

50 Mbit/s is 520,000 retail events/s, 430,000 climate events/s or 240,000 log events/s. A 4-core node has three background slots, so it must pack an event in 5.7 µs.

| Part of unpacking | Release, µs | Floor, µs |
| --- | --- | --- |
| The model | 3.5 to 4.4: about 130 binary decisions, three maps, an allocation for each identifier | About 1.2, estimated: 30 symbols, 14 values to render, 2 cache misses |
| Encoding the stored block | 1.6 to 3.4 | About 1, which is zstd |
| SHA-256 of the rows | 0.2 | 0.2 |

Headquarters cannot store the packed form, because sparse reads become [13 times slower](columnar-encoding.md) and clients of the release decode stored blocks.
So 3 µs needed a new model and a cheaper stored encoding.

## The codec

`linkcodec` keeps the ideas of `columnar`, which remains for archives and format version 2. What changed:

- A range coder of 16 symbols, searched and updated in four 64-bit words, replaces the binary coder. A value is one to three symbols.
- A value is 16 bytes without a pointer, and text lives in three byte stores, so decoding allocates nothing.
- The encoder chooses a number's base, unit and precision, and says when they change. The old decoder evaluated six bases for each number.
- An array is a length and its elements, each with a shape of its own. Hexadecimal fields may be short, in upper case, or have separators.
- A packed block says whether its data was stored plainly or as templates. That spares the trial of both, and the stored bytes are the same.

`go test ./internal/log/eventlog -run XX -bench Packing -corpora 'DIRECTORY/*'` sums each block's shortest time; `-codec 0` is the old model. Two alternating runs, µs per event:

| | Unpack, before | After | Pack, before | After | Verify a stored block, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Generated, varied | 6.9, 6.4 | 2.8, 2.6 | 7.4, 5.9 | 3.7, 3.4 | 0.65, 0.54 | 0.45, 0.47 |
| Climate | 6.2, 7.8 | 3.0, 3.1 | 5.4, 7.6 | 3.8, 3.4 | 0.73, 0.81 | 0.64, 0.53 |
| Retail | 3.1, 2.9 | 1.8, 2.3 | 3.7, 5.3 | 2.4, 4.0 | 0.38, 0.44 | 0.39, 0.36 |
| Logs | 5.1, 6.8 | 3.0, 4.6 | 7.1, 11.3 | 6.1, 7.9 | 0.54, 0.80 | 0.53, 0.71 |

In a profile of 3,000 sites, before the last optimizations, unpacking took an estimated 3.5 to 4 µs; many models share a cache there. Two thirds of it was the model, and one third the stored encoding.
A decoder's model of the varied events takes 3.2 MB, against 3.6 before.

Verifying a stored block is near its floor: 35% is SHA-256 and 32% zstd. Sorting a column's values by template once, instead of scanning it for each template,
removed what was 9% of it at 3,000 sites. UUIDs, another 4%, are now formatted eight digits at a time. No check was removed.

## Size: the 15% were missed

`experiments/packing-corpora/make_corpora.py` writes the sets other than the first four. The held-out ones were written before the model and measured after its tuning. Bytes per event with UUIDv7:

| Tuned to | Before | After | Held out | Before | After |
| --- | --- | --- | --- | --- | --- |
| Generated, varied | 21.03 | 20.13 | Generated scans: nested, arrays, hexadecimal | 33.93 | 32.40 |
| Climate | 15.14 | 15.23 | Generated traces: the same | 66.60 | 65.58 |
| Retail | 13.40 | 13.60 | Commits of this repository | 268.3 | 269.8 |
| Logs | 26.83 | 27.10 | Earthquakes; movies | 49.20; 36.31 | 49.57; 37.00 |
| Generated orders: nested, arrays, hexadecimal | 37.95 | 34.38 | Flights; wildlife strikes | 15.47; 15.27 | 15.12; 15.37 |
| | | | Map arcs; counties | 18.31; 19.36 | 18.21; 19.23 |

We had guessed that the old model lost much on arrays. It loses little, because it learns the common shapes of a payload. An ID and a commit time are 10.7 bytes of entropy, so 15% of a
climate event is half of its payload. By hand, the entropy of the generators is about 34 bytes for orders, 30 for scans and 65 for traces: no coder gains 15% there.
What remains is free text, where context mixing would gain, at several times the CPU time.

| Change | Effect |
| --- | --- |
| A column whose values are independent of their candidates codes the index alone, with the reference's index as context | Orders 35.23 to 34.30, varied 20.21 to 20.00 |
| A name such as `site-01/a` had been taken for the number 1 in a new format each time | Climate 15.62 to 15.22 |
| Half the ring of references; half the predictions, for fewer columns | Varied +0.11; retail +0.05. Kept, for the cache |
| A rate of 1/256 instead of 1/128; other initial rates | Within 0.04 |
| 16 or 8 probes for a match instead of 64 | Logs +0.17 or +0.39, and no measurable time |

## Lanes, not independent groups

| Bytes per event, in runs of 16 blocks | Varied, 200,000 events | Climate, 49,000 | Retail, 50,000 | Logs, 20,000 |
| --- | --- | --- | --- | --- |
| One model | 20.13 | 15.23 | 13.60 | 27.10 |
| Four lanes, each of which keeps its model (chosen) | 20.46 | 15.50 | 14.84 | 27.70 |
| A new model for each run | 20.99 | 15.62 | 15.59 | 27.70 |

Independent groups pay for learning again and again, and lanes once. A sender uses one lane per 2 MB/s of its link, so slow links lose nothing.
The receiver releases a lane's model before it hashes and encodes the block, so one lane also uses two cores. Stored blocks take the same pipeline and are verified in parallel.

Each packed block claims its end hash, so the next one can be hashed before the claim is checked. Blocks are stored in order, each after its own check.

**Packing during the cut was not built.** A site that gets its three slots packs at the link's rate. It would pay where the site's controller throttles background work, which probably caused the misses below.

## Which links pack

Each end had quartered its share after one busy half second, for 5 s. A stall now costs a quarter of it for one interval, and only three saturated intervals in a row hold it down.
The wait for the scheduler before a write had not counted as busy time.

A node's `transfer.Planner` compares each link's time without packing with the node's remaining time. Its first version ran twice with 3,000 sites. Small sites stopped packing as intended (48 bytes),
and the large ones on voters took 23 to 31 bytes and 103 to 174 s. But those on storage nodes with hundreds of small sites took 33 to 48 bytes, and were last. It had three faults:

1. A link whose steps wait seems slow. So at the start all small sites packed, and probably counted as critical. A short backlog on a crowded node now packs only after an interval in which the receiver waited for its link.
2. A large link had slack if it needed 80% of the node's time, but it also waited 93 s for credit. The limit is now two thirds.
3. A critical link's own rule cut its share while its steps waited. It now packs at least what it needs, if its link is proven slow. Without that proof, uncapped links on a busy node would pack.

These three changes have tests, and were not measured at that size when this was written.

## One site

```sh
realmlog bench catchup --sites 1 --nodes 1 --hq-nodes 1 --node-cores 4 --hq-node-cores 4 --rtt 100ms --tls --link-mbit-s RATE --events COUNT \
  --corpus FILE --ids uuidv7 --hq-rate 1 --warmup 0s --baseline 1s --steady-state 0s --priority-bytes 0 --data-dir /dev/shm
```

The corpora were repeated with shifted values. Each cell has all runs in seconds, with the cores that the host withheld in parentheses. Runs with * had the last changes.

| Mbit/s; events | Data | Limit | New | Release |
| --- | --- | --- | --- | --- |
| 2; 150,000, and 100,000 logs | Climate; retail; logs | 12.6; about 11.6; 14.6 | 10.4 (0); 10.4 (2); 12.1 (5) | |
| 10; 580,000 | Climate | 10.4 | 7.9 (0), 7.5 (0), 8.5* (5) | |
| | Retail | 9.0 | 12.3 (7), 12.5 (7), 15.8* (6), 10.0* (2) | 7.7 (0) |
| | Logs | 16.4 | 18.0 (0), 16.7 (14), 17.6* (8) | |
| 50; 1.45 million | Climate | 6.7 | 5.3 (0), 11.4 (18), 5.6* (0) | 9.7 (0) |
| | Retail | 6.0 | 6.8 (0), 10.8 (2), 13.0* (6), 8.1* (4) | 9.9 (1) |
| | Logs | 9.7 | 10.8 (1), 22.2* (18) | 19.0 (7), 31.1 (9) |

Three earlier runs at 50 Mbit/s and two with traces, with 9 to 17 cores withheld, also missed. Uncapped, with two cores at each end, 5 million retail events took 7.0 s: 0.72 million/s, which misses 1.5 million.
The release's one run, 30 s with 18 cores withheld, is no comparison.
A node of two cores has one background slot, so nothing was parallel there.

In every capped run that missed, the site's append p99 was 15 ms or more, often over 100. Its controller can then leave background work as little as 0.4 cores, and traces showed the sender cutting its share while the receiver idled.
A trace also found a fault: a lone link got slack whenever its site slowed down, because the node's remaining time follows its rate. Without a crowd, the longest link now never has slack.
The hold after saturation fell from 5 s to 1 s at the same time.

A model in virtual time, with real retail blocks, the real scheduler and an ideal link, had 1.5 million events at 50 Mbit/s in 3.4 s when packing took 3.5 µs and unpacking 2.8,
and in 4.7 s at twice those costs. The link needs 2.9 s. **The targets need a quiet machine to be decided,** above all retail at 10 Mbit/s, where the release's one run was faster than each of ours.

## Long decimal text

Both encoders looked for a hexadecimal letter at each step of a text, up to the end of its digits. That is quadratic: four payloads of 60,000 random decimal digits took 10.2 s to pack and unpack on a shared machine.
The search now ends after 96 digits. They took 1.1 s, with the same size. Decoders are unchanged.

## The resulting rules

Each end lowers the share of packed blocks in these cases:

- The link carries more than 100 Mbit/s. A node's links with a round trip under 15 ms count as one.
- The link waits for that end's cores or [scheduler](../docs/internals/admission.md#background-work) for over 80% of the time.
- The receiving node's cores are scarce, and the link needs under two thirds of the node's remaining time without packing.
  From 100 origins on, longer links go first, and pack enough to end in that time even if they wait.
- The backlog is under a million events, the node has over four backlogs per core, and the link has not yet been the bottleneck.
- Packing saves less than an eighth.

A backlog of 262,144 events is verified on several cores. It packs in up to four *lanes*: models that take 16 blocks in turn. A node allows two such backlogs per core, half of them only above 8 Mbit/s.

A model takes a few MiB at each end. A node packs one transfer per 48 MiB of its memory, and at least 64; a quarter of those are kept for backlogs of a million events.

## One site on an idle machine

The command above without `--data-dir`, in three rounds that alternated with the release, at 2f0cbdec. The retail orders were repeated with other years and stream names.

| Seconds | Release | New | Limit |
| --- | --- | --- | --- |
| Retail, 10 Mbit/s, 580,000 events | 7.0, 11.3, 6.3 | 7.3, 6.3, 6.9 | 9.4 |
| Retail, 50 Mbit/s, 1.45 million | 8.4, 7.9, 8.6 | 4.5, 5.1, 4.8 | 6.2 |
| Varied, 50 Mbit/s, 1.45 million | 12.1, 12.3, 10.0 | 6.3, 5.6, 7.7 | 8.0 |

So the misses of retail came from the overloaded host. Climate and logs were not repeated.
