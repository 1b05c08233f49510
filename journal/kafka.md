# A Kafka endpoint whose offsets survive lost histories

## Problem

A Kafka consumer stores a partition number and an offset, and nothing else. A restore or a resolved fork gives positions to other events, and a restore of
headquarters can give the number of a recent site to another one. So "the offset is the position minus 1" and "a lost offset is an error" contradict each other after a loss.

| Option | Result |
| --- | --- |
| Leader epochs, with OffsetForLeaderEpoch | Not built. A fetch carries the epoch of the latest metadata, not that of the offset. An offset from a file or a command line gets another event |
| Refuse an offset in the ambiguous range unless this connection was led there | Not built. It refuses correct consumers after each reconnection |
| A new partition per history | Not built. It splits a stream over two partitions, and so loses its order |
| **The offset is the cursor of the origin's replay minus 1** | Chosen. It equals the position minus 1 until a loss, and the store already refuses lost cursors. Lag is wrong while a consumer is before the jump |

A site that gets its number after a restore also gets that restore's offset. Without that rule, the test's consumer of `site-02` received 19 events of `site-03`.
The error is `POLICY_VIOLATION`: after `OFFSET_OUT_OF_RANGE`, clients by default continue at the end and report nothing.

## Other decisions

- **Filtered offsets end with a transaction marker,** not an empty batch. From memory of its source, librdkafka takes a response without records for a truncated one. Other clients [get neither](bug-kafka-marker-becomes-record.md).
- **Each commit has all offsets of its group,** so the coordinator caches nothing and reads one event. The high watermark [omits trailing commits](bug-kafka-commit-not-stored.md), or an idle consumer would append forever.
- **Nodes ask each other for their addresses,** and only while clients need them. The membership in Raft is unchanged.
- **Idle partitions** are compared with one shared list of ends, and fetch sessions omit them. With 3,000 emulated sites and three nodes on a busy host, kcat read 371,526 events of 3,001
  partitions in 2.3 s without a gap. An idle kcat, which has no sessions, cost the three nodes 8% of one core, in one sample of 5 s.

## Speed

```sh
go test ./test/kafka -run '^$' -bench Readers -benchtime 1x -corpus retail-orders.jsonl -sites 8 -site-events 1500000
```

One host of 32 cores runs five nodes of 8 cores, the sites and the franz-go consumers, with default settings and data in memory. The mirrors are placed. Every record is verified.
The ranges are of six measurements in three alternating runs.

| Million events/s | Target | Reading on demand | With read-ahead |
| --- | --- | --- | --- |
| One consumer | 2 | 2.5 to 2.7 | 3.1 to 3.2 |
| A group of eight | 8 | 3.5 to 3.8 | 4.7 to 5.1 |

A first profile showed a node using 0.8 cores: it was idle while the client decoded, and the client while it read. Hence the read-ahead.

The group still misses its target. Each member has one partition and one fetch of 1 MiB in progress, and takes about 7 ms per fetch. On a busy host a node spends about 1 µs per event:
half on decoding blocks into events, and a fifth in system calls. How the 7 ms divide between node and client is not measured. Not tried: encoding records straight from stored
blocks, as a long replay decodes them, and naming a holder of the segment as the partition's leader.

## Found with other clients

| Symptom | Cause | Change |
| --- | --- | --- |
| `describe_cluster` of confluent-kafka 2.14 ended Python with a segmentation fault | It crashed on converting a string of the result. Broker IDs had 31 bits, and the controller's ID follows the cluster ID, which the client evidently reads up to a zero byte | IDs have 24 bits |
| franz-go repeated a fetch at a lost offset 9,800 times in under 10 s | It has no backoff for `POLICY_VIOLATION` | A response with only errors waits 100 ms |
| sarama lost its group membership while the archive was unreachable | The stale read and its repetition each waited 5 s, and its heartbeats share that connection | The stale read ends after 500 ms. A blocked partition still delays the others of its fetch |

## Behavior in rare cases

- While the archive is unreachable, a fetch that needs it takes over 5 s, which also delays its other partitions.
- The offsets of a site that gets its number after a restore of the connected realm also jump by more than 2^44.
