# Arrow, Parquet and compressed pages

Programs in other languages had only JSON pages.

## Libraries

Size of an unstripped program that links only the writer, and its package initialization, on a loaded host:

| Library | Size | Initialization |
| --- | --- | --- |
| arrow-go `ipc` | 11 MB | 1.4 ms |
| arrow-go `pqarrow` | 53 MB | 6.8 ms |
| arrow-go `parquet/file` | 38 MB | 4.2 ms |
| parquet-go | 15 MB | 2.4 ms |

`pqarrow` would have needed only one schema. Every board runs this binary, so we took `ipc` and parquet-go.

## Compression

The usual middleware keeps an encoder for each response while it waits for the client, outside the memory budget. So a page is
compressed whole, and a stream in independent zstd frames or with stateless gzip. Frames also let batches be encoded on several
cores. gzip must be one member, because not every client reads a second. Arrow's own buffer compression was not built: it would
be a second way to ask for the same thing.

## A failure must not look like the end

Arrow readers accept a stream without its end marker. A failed export therefore ends within a message, and pyarrow refuses it in a test.

## First figures

pyarrow 25 on loopback, one node with 8 cores, 5 million events of one origin, on a host with a load of about 80: 2.1 and 2.4 million
events/s with zstd, at 380 ns per event in the client; 3.6 million without.

## Designs for 2 million events/s

`experiments/replay-interference/read_arrow.py` checks that the cursors have no gaps. On one idle 32-core machine it read 3 million uniform events from five
nodes, six times per design. On separate machines it had 8 cores, and read 2 million from three 4-core nodes. Each row changes one thing.

| Million events/s | One machine, median and range | Separate machines |
| --- | --- | --- |
| One request with zstd, twelve runs on one machine | 2.14 (1.71–2.49) | 1.15, 1.52, 1.52 |
| Frames without a checksum | 2.36 (2.16–2.51) | 1.45, 1.41, 1.52 |
| Also without Huffman coding | 2.52 (2.27–2.75) | 1.52, 1.37, 1.59 |
| No compression | 3.30 (3.14–3.43) | 0.50 |
| Arrow's buffer compression with LZ4 | 3.21 (3.09–3.24) | |
| The same with zstd | 2.14 (2.09–2.30) | |
| [Encoding as background work](replay-interference.md#arrow), **chosen** | 2.00 (1.84–2.05) | |
| Eight threads, which read ranges from all followers | 3.44 (3.21–3.75) | |
| The same, but each reads its whole response before it decompresses | 4.70 (4.56–4.85) | 1.62, 1.45, 1.29 |
| The same with encoding as background work | 4.36 (3.96–4.84) | 1.53, 1.24, 1.13, without a checksum |

On one machine, Python's one thread is the limit, and more threads do scale. **On separate machines every design misses**, and none is clearly faster,
so the format is unchanged. The reader is not the only limit there: on another such set, `curl` got at most 1.45 million/s, or 121 MB/s, from one node.
We did not separate the nodes' CPU time from their links. Threads have not run against 8-core nodes with whole responses, which is the next thing to try.
