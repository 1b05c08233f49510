# MQTT ingestion

Devices speak MQTT, and bridges to the HTTP API broke the promises: over ten crashes one stored 277 duplicates, and another lost 1,102 of 20,000 messages.

## Order and acknowledgements

| Option | Result |
| --- | --- |
| One append per message, many in flight | Not built. If one is refused for overload or has an unknown outcome while the next commits, its retry breaks the topic's order |
| One append in flight per connection, with all that arrived meanwhile | Chosen. A retry cannot be overtaken, and a busy bridge gets large batches |

A resend arrives in other batches than the first attempt, which the exact-retry rule refuses. Hence `on_duplicate: "skip"`. It is a new command kind, because every node
must now compare the stored event: before, a duplicate and a conflict both wrote nothing, so only the proposer told them apart. The lookup ignores
events at or below the committed floor, so nodes that delete at different moments write the same events. A batch with one bad message is bisected.

An append groups events by stream, so the order between the topics of one client is not kept. MQTT promises none, and keeping it would cut a batch at each repeated topic.

## QoS 2 and sessions

The event and the session's list of pending packet IDs are one append, conditional on the session's version. A connection first appends a record of its own. Without that, it could
not tell a late append of its predecessor, after which it must reload, from one of its successor, after which it must stop.

The specification identifies a pending message by its packet ID alone. A device that loses its state but keeps its session, like an interrupted `mosquitto_pub -c`, would then
lose its next message silently. So the list also has a checksum.

Session records are ordinary events and cross the uplink. Keeping them off it would need logic in the store.

The history test fails if pending messages are ignored (repeats after 48 to 144 messages). The test of a moved session fails without the expected version.
Over 18 rounds of kills, five devices with IDs or QoS 2 stored 82,149 messages without a loss or duplicate. One with neither stored 22,019 for 20,440.

Wrong guess: that QoS 2 makes Mosquitto's bridge exact. The bridge test stored a duplicate once. Against a mock server, Mosquitto 2.0.20 sends PUBREL, loses the connection, is refused once,
and then sends the PUBLISH again. A server cannot tell that from a new message, so the manual recommends IDs behind a bridge.

## The codec

Paho has one codec per protocol version. One decoder serves both, allocates only after the budget has granted the bytes, and does not copy the payload. It is fuzzed,
and the process tests use Paho's codecs and clients as the other end.

## Throughput

`make bench-mqtt` with recorded greenhouse readings of about 310 bytes, on one otherwise idle machine with 32 cores and ext4. The systems alternated, three runs each.

| In flight per device | realmlog, messages/s | CPU s per million | NATS 2.15.3, messages/s | CPU s per million |
| --- | --- | --- | --- | --- |
| 1 | 133,597 (126,020 to 140,891) | 104 | 29,294 (24,828 to 29,349) | 227 |
| 16 | 361,214 (342,536 to 365,401) | 40 | 34,057 (30,266 to 39,723) | 179 |

## Idle memory

The resident memory of a node with 2,000 idle TLS devices in persistent sessions; it has 39 MiB without them.

| Design | Once connected | A minute later |
| --- | --- | --- |
| Two goroutines and a 4 KiB buffer per device | 120 MiB | 132 MiB |
| A new reader goroutine after the handshake, a committer only while there is work, and a 128-byte buffer above TLS | 90 MiB | 94 MiB |

The profile had 26 MB of stacks and 8 MB of buffers. The changes were measured together. Wrong guess: that the node's release of idle memory would bring the first design below 100 MiB within a minute.

## Behavior in rare cases

- A node whose commits have failed for 10 s closes the connection without an acknowledgement.
- A Mosquitto bridge's state is stored below `REALM/mqtt/$SYS/`.
