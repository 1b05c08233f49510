# Log transfer

## The live tail

The plan was a streaming compressor per transfer, because small batches compress badly. But a headquarters node has up
to 1,000 transfers, and zstd state takes hundreds of kilobytes at each end. Self-contained fragments in the block
encoding were tried first and met the goal of 73 B, so streaming was not built.

| Bytes per sensor event, with framing | Backlog | Live, 750/s, batches of 100 ms |
| --- | --- | --- |
| Columns and zstd | 47.0 | 52.1 |
| With templates (block-encoding.md) | 30.4 | 37.8 |

A fragment has both marks, so live events are verified before they become visible. The cost: a lone event takes about
its full size plus 100 B. That happens only while the link is nearly idle.

## The credit window

Bandwidth-delay products range from 12 KB (2 Mbit/s, 50 ms) to 3.75 MB (50 Mbit/s, 600 ms). A fixed window for the
largest would queue 15 s in the slowest modem, in front of forwarded appends. Blocks can exceed the window, so credit
counts bytes of the stream and a block may be sent in parts.

The receiver times a grant until the first byte that needed it, and keeps 1.5 × rate × shortest round trip
(`window.go`). A minimum filter alone fails when the path gets longer: that looks like a queue, and the window decays
to its floor. A minimum that expires instead absorbs the standing queue and grows without bound. So the receiver drains
the link and measures again when its estimate halves, and every 200 rounds.

From the link model in `window_test.go`, which has an unlimited buffer and no TCP:

| Link | Idle during the ramp, round trips | Utilization | Standing queue, ms | Peak after a calibration, ms |
| --- | --- | --- | --- | --- |
| 2 Mbit/s, 600 ms | 0.5 | 99.6% | 315 | 914 |
| 2 Mbit/s, 50 ms | 0.5 | 99.7% | 40 | 89 |
| 50 Mbit/s, 100 ms | 1.2 | 99.7% | 65 | 164 |
| 50 Mbit/s, 600 ms | 2.5 | 99.6% | 315 | 914 |
| 10 Mbit/s, 200 ms, jitter 50 ms | 0.9 | 99.6% | 113 | 329 |

Half a round trip of each ramp is the request. Known costs: the first window of 192 KiB queues 786 ms once at 2 Mbit/s,
and a path that gets shorter keeps its old window until the periodic calibration.

## LAN

`BenchmarkLoopbackTransfer`, one transfer over TCP between real files, without fsync, loaded machine, three runs:
9.2–11.1 million events/s with checksums only, and 1.24–1.34 million with chain verification, which runs on the
receiver's one goroutine. Each block has its previous hash, so verification could run in parallel if a single origin
ever needs more.

## The resulting messages

| Kind | From | Body |
| --- | --- | --- |
| 1 request | receiver | Version, log name, anchor mark, first position, last position, and optionally a subscriber ID, a fingerprint and two flags |
| 2 credit | receiver | The total count of bytes that the sender may send; initially 1,027 |
| 3 batch | sender | The source's end, and the length (4 bytes) of the blocks or the fragment that follow the message |
| 4 mark | sender | The source's mark at its end or at the anchor, whichever is lower, if that is not the anchor |
| 5 failure | sender | An error text; the transfer ends |
| 6 filtered batch, 7 fingerprint | sender | As 3 and 4, for a [filtered copy](../docs/internals/formats.md#filtered-copies) |
| 8 share | receiver | How many of 16 blocks the sender may pack; initially 0. |
| 9 packed batch, 10 packed filtered batch | sender | As 3 and 6, for one [packed block](../docs/internals/formats.md#packed-blocks) |
| 11 resume | receiver | Before the request: the length and SHA-256 of the start of a block that an earlier transfer left incomplete. Needs format version 3 |
| 12 resumed | sender | Empty. The first batch starts with those bytes, and omits them |
| 13 tail delay | receiver | The least pause in milliseconds after a batch that reaches the source's end, at most 2,000. Needs format version 3 |
| 14 lane limit | receiver | How many models the sender may use, at most 4. Precedes the first share, and selects `linkcodec`. Needs format version 3 |
| 15 lane | sender | The model of the next packed batches, and how many models stay in use; initially 0 and 1 |

Credit is kept at about 1.5 bandwidth-delay products, or 5 while packets arrive out of order.
