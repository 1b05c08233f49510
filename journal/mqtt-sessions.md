# One connection per MQTT session

## Problem

Testers found nineteen MQTT bugs. Most were two mistakes: only some appends of a connection expected the version of its session, and a retryable error was taken for a final one.

## Fencing

| Option | Result |
| --- | --- |
| Ask the other nodes to close the earlier connection | Not built. A paused node does not answer, and that is the case that matters |
| Fence clean sessions by a fixed number of shared streams | Not built. It bounds the streams, but each CONNECT fails the next append of every other client of its stream |
| **A record per CONNECT, and its version as a condition of every append** | Chosen. The store decides, so no timeout is involved. Each client ID leaves a stream |

The order of the records is the order of the connections, except for a CONNECT that has waited at a paused node.
The first idea was to refuse any CONNECT whose socket is closed. That would lose the message of every script that connects, publishes at QoS 0 and exits without reading the CONNACK.

## Wills

The successor could store its predecessor's will, which gives Mosquitto's order: online, offline, online. It was rejected: a client that sends DISCONNECT and
at once connects to another node would get a will that it has withdrawn. So a replaced connection's will is dropped, and only that of an orphaned record is stored.

## Deleted events at a cut-off site

| Option | Result |
| --- | --- |
| Skip to the first local event | The earlier behavior. It loses commands that are readable after the cut |
| Deliver the local events now, and the deleted ones later | Not built. An old command would follow a new one |
| **Wait** | Chosen. To make it rare, a connected subscription saves its position after each deletion |

## Acknowledgements in any order

The record keeps `token` and `acknowledged` before the oldest unacknowledged message, and adds `sent` and `unacknowledged`. A node of the previous release ignores those two, and only repeats messages.
Saving each packet ID before its use would cost a commit per delivery, so a record reserves a range of them.

## What the fencing costs

The benchmark of `make bench-mqtt` with `--systems realmlog --idle-devices 0`: 1,000 devices at QoS 1. Its five nodes and the load shared three cores of a machine that other builds and tests
kept busy, so the figures are far below those of [the idle machine](mqtt-ingestion.md#throughput), and noisy. The builds before and after the change alternated, four runs each.

| In flight per device | Before, thousand messages/s | After | CPU s per million, before | After |
| --- | --- | --- | --- | --- |
| 1 | 31.9, 37.4, 31.5, 46.5 | 39.9, 37.0, 36.9, 36.9 | 46 to 72 | 56 to 60 |
| 16 | 109, 112, 112, 119 | 82, 90, 113, 121 | 17.5 to 19.1 | 17.0 to 26.2 |

The ranges overlap, so these runs neither show a cost nor exclude one of a tenth or two. It was repeated on an idle machine of 32 cores, where the release 1fa8921 and commit 1a2240ba alternated.
All figures rose from run to run, as its host withheld less time.

| In flight per device | Release, thousand messages/s | After | CPU s per million, release | After |
| --- | --- | --- | --- | --- |
| 1 | 108, 130, 167 | 125, 145, 154 | 105, 98, 87 | 105, 98, 96 |
| 16 | 390, 476, 483 | 415, 477, 478 | 33.8, 30.9, 31.6 | 33.9, 31.2, 31.8 |

No cost shows with 16 in flight. With one, the quietest pair differs by 8%, which is within the spread. The commit of each CONNECT is not measured.
