# Block encoding

On a capped uplink, catch-up time is bytes divided by rate, so each byte per event counts. The goal was at most 52 B
for a sensor event, with decoding above 2 million events/s and appends under 1.2 µs.

## The floor

Columns with zstd gave 47.1 B. The information in an event is about 27 B: 16 for the random ID, 7.3 for six
measurements, and about 4 for stream, version and time. zstd pays for a match between any two numbers and codes digits
one by one. Higher levels barely help; the default level was worse than the fastest.

So a column of strings is split into templates and numbers (`template.go`). The common text is stored once per block,
and each varying run of digits is a bit-packed column. Nothing in it knows JSON or sensors.

`BenchmarkSensorEvents`: 50,000 Zipf streams, Poisson arrivals at 750/s, one core, real files, three runs. **The machine
was loaded**, so compare times only within the table.

| Variant | B/event | Append, ns | Replay, ns | One event of a cold block, µs |
| --- | --- | --- | --- | --- |
| zstd fastest, no templates | 47.1 | 1,560–1,760 | 680–830 | 174–185 |
| zstd default, no templates | 47.9 | 2,070–2,350 | 640–770 | 147–170 |
| zstd better, no templates | 45.8 | 3,130–3,850 | 600–760 | 140–163 |
| **Templates, zstd fastest, 512 events** | **30.5** | 1,450–1,580 | 640–730 | 79–84 |
| without modular deltas | 31.3 | 1,500–1,610 | 620–700 | 55–80 |
| without omitting numbers that repeat within a stream | 31.9 | 1,470–1,650 | 660–690 | 71–77 |
| with zstd default | 30.5 | 1,550–1,750 | 570–700 | 80–82 |
| with 256 events | 31.7 | 1,680–1,820 | 810–820 | 41–50 |
| with 1,024 events | 29.8 | 1,150–1,480 | 500–690 | 93–137 |

512 events is a compromise: 1,024 saves 2% of the bytes but slows reads of cold streams and doubles each log's tail.

That noise hid small gains: a lookup table for formatting numbers looked useless. Taking the minimum of 25 timings for
each block removes most interference, and also most garbage collection, so these are lower bounds (ns per event, best
of three runs):

| | Append | Verified `AppendBlock` | Replay | Headers only |
| --- | --- | --- | --- | --- |
| No templates | 1,013 | 563 | 335 | 101 |
| Templates, digits by multiplication | 879 | 531 | 306 | 81 |
| Templates, digits by table | 864 | 505 | 281 | 80 |

SHA-256 is about a fifth of an append, and template matching about a quarter.

## Where templates do not help

Free text, hexadecimal or base64 fields, and values above 2 KiB give too many templates. The encoder stops after about
ten values and stores the column plainly, with zstd. Bit packing also loses where long values repeat exactly, so a
result above 24 B per value is compared with zstd in a trial.

Incompressible payloads cost 21 B extra at 100 B and 25.5 B at 4 KiB. A block has about 150 B of fixed cost, 64 of them
hashes, so the goal of 32 B is missed for large events: 173 B at 1 MiB, which is 0.02%.

## Other decisions

- **Microsecond commit times.** Milliseconds would save an estimated 1.2 B. But a client that reads its clock, appends,
  and replays since that time would then often miss its own event.
- **One hash stream per block**, not a hash of the previous hash per event, which would add one or two SHA-256
  compressions to each event's five. The price: block boundaries can never change, and a mark inside a sealed block
  needs a decode.
- **Rows in memory.** A decoded block is the hash's input plus offsets. Verification is one call, a tail snapshot is a
  struct copy, and the collector has no pointers to follow.
