# kafka-go and kafka-python 2.0 received records that are no events

**Found by** an independent model tester (user reports and specifications).

**Symptom.** 4 of 7 messages of kafka-go were transaction markers, on which a JSON decoder fails.

**Cause.** A fetch passed omitted events with a control record, which these clients do not hide.

**Fix.** Only a client that has sent version 3 of ApiVersions gets markers. For any other, the connection remembers how far it has examined each partition, and reports the client's offset as the high watermark.

| Tried | kafka-go 0.4.51 | kafka-python 2.0.2 |
| --- | --- | --- |
| An empty batch, as compaction leaves | Returned to offset 1, without end: 41,125 fetches in 14 s | `IndexError` |
| No batch, with the true high watermark | `unexpected EOF`, and a new connection per fetch | Correct |
| No batch, with the client's offset as the high watermark | Correct | Correct |

Sarama and kcat were correct in all three runs.

**Test.** `TestOnlyAClientThatHidesMarkersGetsThem`.

**Cost.** Such a client's committed offset stays after its last record, and each new connection examines the omitted events after it again.
