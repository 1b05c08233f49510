# Columnar encoding

At 2 to 10 Mbit/s, catch-up time is bytes per event. The documented 30 bytes came from one generated payload, which the
[templates](block-encoding.md) of stored blocks fit perfectly. Three public data sets took 44 bytes in a backlog, and 110 live at
100 events per second, because each fragment of 12 events repeats its templates and an 80-byte header.
[compression.md](../docs/capacity.md#uplink) has the sources and the results on real processes.

## Options

Mean bytes per event on those sets, with commit times simulated at 750 per second.

| Encoding | UUIDv4 | UUIDv7 |
| --- | --- | --- |
| Stored blocks | 44.8 | 40.9 |
| xz -9 | 42.2 | 35.8 |
| Parquet with zstd 19: climate 28.4, retail 23.3, logs 43.5 | 31.7 | 26.7 |
| A prototype with a compressed column per leaf, in groups of 512 | 34.2 | |
| The same in groups of 8,192 | 27.3 | 21.6 |
| An adaptive model per column and an arithmetic coder (chosen): 21.1, 19.3, 32.8 | 24.4 | 18.8 |

IDs and commit times are 16.7 or 11.1 of these bytes whatever we do. Columns that are laid out one after another need thousands of
events per group, so the live tail would have needed a second mechanism. An adaptive model codes event by event and keeps its state,
so a batch of 12 costs under half a byte per event more than one of 512. The price is speed, and no random access.
Each function of the model runs in both directions, so the encoder and the decoder share one copy of it.

We did not tune to four other sets. With UUIDv7, in groups of 384 KiB of stored blocks:

| Data | Stored | Parquet, zstd 19 | Packed |
| --- | --- | --- | --- |
| Flights (vega-datasets) | 30.3 | 20.9 | 16.0 |
| Wildlife strikes (vega-datasets) | 43.9 | 21.3 | 15.9 |
| Earthquakes as GeoJSON (vega-datasets), 1,707 events | 105.2 | 96.4 | 51.6 |
| Logs of ten systems (Loghub) | 30.1 | 24.7 | 20.2 |

## Steps

| Change | Effect |
| --- | --- |
| Shapes, a reference event, dictionaries, prediction from a key, five bases for numbers, LZ77 for new text | 25.4 and 19.8 |
| Text can quote a recent identifier; lazy and deeper matching; the difference of two numbers as a base, for durations | Logs 35.8 to 32.9, together |
| No number is cut out of text that has a hexadecimal run | A generated message with an ID: 117 to 66 bits. Real sets: under 0.1 byte |
| A value's last successor is a candidate | Round-robin streams had cost 3 bits. Real sets: under 0.1 byte |
| A fragment has 8 bytes of its hash, and an advertisement no longer repeats the incarnation | Live 26.7 to 23.1, together |

The third and fourth came from tests that compare the size of a generated structure with its entropy. The real sets had hidden both.

The model has no eviction. It is reset when its estimated growth reaches 6 MiB, which bounds memory on any input with one rule.
A block that does not shrink is sent as stored, and the encoder, which has learned from it, starts a new model.

## Where to use it

| Place | Climate | Retail | Logs | Decision |
| --- | --- | --- | --- | --- |
| Stored blocks as they are | 29.2 | 35.8 | 57.7 | |
| Stored, with a model per block | 18.4 | 22.5 | 34.4 | `experiments/stored-columnar`, a patch on fd76ac2 |
| Archive, with a model per group | 15.7 | 15.2 | 28.0 | `archive.packed`, off by default |
| Link, with a model per transfer | 15.5 | 13.8 | 27.5 | On |

The next table is from single nodes with `GOMAXPROCS` 4 on a 32-vCPU AMD EPYC machine, on which four measurements ran side by side.
Each cell has three runs. The host withheld 7% and 15% of the CPU time in the first and third run of the capped rows. Capped links
had a round trip of 100 ms. Encoding the varied payload took 9 to 11 µs per event there, and decoding 6.

| Measurement | Not packed | Packed on the link | Stored packed |
| --- | --- | --- | --- |
| 45,000 retail events at 2 Mbit/s, s | 7.0, 7.8, 8.3 | 4.0, 3.4, 3.9 | 5.2, 4.8, 4.4 |
| 400,000 varied events at 10 Mbit/s, s | 16.5, 16.4, 16.4 | 11.7, 7.4, 9.8 | Not run |
| 3 million at 50 Mbit/s, s | 24.0, 24.4, 24.7 | 21.0, 22.0, 21.3 | Timed out |
| The site's live p99 meanwhile, ms | 6.7, 4.5, 22.0 | 7.5, 4.2, 21.6 | |
| 3 million uncapped, s | 3.7, 4.6, 4.0 | 4.8, 5.6, 5.9 | Timed out |
| Replay of a million retail events over loopback, million/s | 1.5, 3.1, 3.0 | The same code | 0.8, 1.2, 1.0 |
| The same for climate events | 1.3, 2.2, 3.5 | The same code | Not run |
| Read of a stream with 20 scattered events, median ms | 2.8, 2.1, 2.0 | The same code | 35, 30, 25 |

The timeout was 52 s and included appending the backlog. `experiments/stored-columnar/measure.sh` completes the comparison at fd76ac2, with
the designs alternating and 8 cores per measurement. The host withheld about 75 CPU seconds in the second and third stored runs, so the first is the fair one.

| Measurement | Packed on the link | Stored packed |
| --- | --- | --- |
| 400,000 varied events at 10 Mbit/s, s | 7.3, 8.8, 7.8 | 8.9, 8.3, 11.8 |
| 1.5 million at 50 Mbit/s, s | 11.7, 12.9, 12.2 | 13.9, 32.5, 16.5 |
| Its link utilization, % | 91, 92, 91 | 47, 19, 39 |
| The 4-core site's live p99 meanwhile, ms | 2.5, 3.3, 3.5 | 2.1, 12.9, 7.1 |
| 1.5 million uncapped, s | 3.8, 3.4, 2.7 | 12.6, 25.7, 16.0 |
| The site's live p99 meanwhile, ms | 3.8, 3.2, 4.1 | 2.2, 12.2, 6.7 |
| Replay of a million retail events, million/s | 4.6, 2.4, 2.6 | 1.2, 1.1, 0.6 |
| Sparse stream read, median ms | 1.8, 2.2, 2.1 | 25, 27, 33 |

The stored design is hardly faster uncapped than at 50 Mbit/s: headquarters must decode each block to verify its chain hash. The chosen one
misses 95% utilization in these runs, which are half as long as those above.

Storing lost: it is larger than a link's encoding, a sparse read must decode
whole blocks, and every node pays for the encoding on every append.

Replay therefore sends stored blocks: packing would cost a server microseconds per event, against a budget of 150 ns. A node also
unpacks a packed archive itself, although a client could take its groups. Recompressing old local segments was not built.

## Choosing by the link

A threshold on the rate alone fails at 50 Mbit/s, where one core cannot pack all that the link takes. So a *share* of the blocks is
packed, and each end lowers it while it is over 80% busy.

That halved the uncapped catch-up of 40 sites: 33 s instead of 17, and 417 CPU seconds instead of 283, for 1% fewer bytes on the
uniform payload. We had assumed that a saturated headquarters shows as waiting for its scheduler. Instead each transfer saw
a link of 4 MB/s and time to spare. Never packing below a round trip of 15 ms fixed it, but also turned packing off on slow, near links.
Now a node adds the rates of its near links, a share that was cut stays low for 5 s, and a saving of under an eighth stops the packing.

A transfer starts with the full share, so that a short backlog gains. An uncapped one pays for that with 1 to 2 s, once.

At 50 Mbit/s the receiver first read 256 KiB at a time, and granted no credit while it unpacked them. Reading 16 KiB raised the
utilization from 95, 92 and 74% to 97, 96 and 94%. Only the rows for 50 Mbit/s above include that change. Under a third of the blocks
are packed at that rate. Several models on several cores [came later](parallel-packing.md).

## Filtered exports

A filtered batch is encoded as the first fragment of an empty log, so the same packer, share and hash check apply to it. With half of
4,000 varied events hidden, a transfer fell from 59,286 to 26,747 bytes. A batch could pass the size limit of a block with a gap
and then still take an event, which the unpacker refuses. Batches now leave room for the gap, and a test sweeps that limit.
