# Continuing an interrupted block

**Problem.** A receiver stores whole blocks. A link whose connections each carried three quarters of an 800 KiB block never
shipped it, nor anything after it.

| Option | Result |
| --- | --- |
| Smaller fragments after a failure | An event has up to 1 MiB and cannot be split. It also needs a threshold. Not built. |
| Send the block's end mark and a byte offset | The mark names the events, but not their encoding, which differs between replicas and between packed and stored blocks. Not built. |
| Send the length and SHA-256 of the received bytes | Chosen. The sender omits them only if its first batch starts with them, so a changed source, encoding or sink costs one retransmission and nothing else. |

A packed block in the middle of a transfer depends on the model of its predecessors, so its first interruption is wasted. From then on it is the first block
of each attempt, which starts a new model and has the same bytes. A live tail changes until its block is sealed, which bounds the wasted attempts.

The partial block is in the memory of the node that receives the mirror, at most one per origin. After a restart, that block starts again. Another node [takes it over](bug-partial-block-resent-per-node.md).

**Result.** Connections of 1,500 bytes transfer 2,000 sensor events and three events of 50 kB, stored, half packed and packed (`TestConnectionsShorterThanABlockTransferTheWholeLog`).
`TestInterruptedBlockContinuesOverTheNextLink` was an expected failure before.
