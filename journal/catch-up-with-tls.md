# What TLS costs a catch-up

Problem: `realmlog bench catchup --sites 8 --events 1000000 --tls` reached 75% (71–113%) of the plain rate, against a target of 85%.
Those runs lasted 4 to 6 s, and the pacer set their rates from noisy latencies. So they could not show a cause.

## Method

A fixed limit of 12 MiB/s per node replaced the pacer, and the live load was almost removed:

```sh
realmlog bench catchup --sites 4 --nodes 1 --events 1000000 --hq-node-cores 8 --rate 10 --hq-rate 10 --forwarded-rate 0
```

The data was on tmpfs. **The machine was heavily loaded**, with a load average of 100 to 160 on 20 vCPUs, so only counts and CPU time are reported.
All figures are sums over the five nodes of headquarters. System calls were counted with `perf` tracepoints, in one run each;
`strace` slowed the catch-up 20 times.

| | Plain | TLS | TLS in batches (chosen) |
| --- | --- | --- | --- |
| Socket writes | 23,809 | 52,374 | 27,435 |
| Socket reads | 53,265 | 65,635 | 55,550 |
| File writes | 16,159 | 31,448 | 20,623 |
| Size of the socket write with the median byte, kB | 106 | 16 | 106 |
| The same for file writes | 76 | 15 | 61 |
| CPU-s, three alternating runs | 16.0, 15.6, 16.1 | 18.3, 17.2, 17.7 | 16.2, 16.6, 17.3 |
| CPU-s with the tracepoints | 17.5 | 19.3 | 17.7 |
| CPU-s with a sampling profiler, while the machine's load fell | 20.4 | 18.3 | 19.3 |

## Findings

- **Records split every batch.** `crypto/tls` makes one system call per record of 16 KiB, and returns one record from each `Read`.
  A peer that copies a mirror therefore stored each block by itself. A link was less affected, because its multiplexer buffers whole frames.
- Encryption and decryption take 1.8% of the CPU, and all handshakes at the heal 0.5%.
- No fast path was lost: TLS already ran on the raw socket calls, and transfers use no `sendfile`. Live messages have their own connections.

`transport` now collects the records of a large write, and decrypts all records of one socket read together. The CPU cost of TLS fell from 12% to 5%
in the three unprofiled runs. The two directions were not measured separately. The profiled run contradicts them, and alone would have rejected the change.

A cost of 12% does not explain a rate of 75% by itself. The rest is probably the spread of the pacer, or the cost of TLS for the live load on the same host;
neither was verified. [The final measurements](final-measurements.md) have later rates.
