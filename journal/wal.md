# WAL: telling a torn tail from damage

**Problem.** After a power loss the end of the WAL may be torn, which is normal. Damage to a synced record means the node
has forgotten something it acknowledged. All five nodes share one power feed, so mistaking the first for the second would
mark the whole realm as damaged.

| Option | Result |
| --- | --- |
| Many records per sync, stop at the first bad one | Cannot distinguish: sectors of one sync are reordered, so a good record can follow a torn one. |
| Record the synced offset in a second place | A second write or sync per group. Not built. |
| **One record per sync** | Only the last record can be torn. A valid record after an invalid one proves damage. |

Recycled files contain old records, and event payloads can imitate one. Each use of a file has a random salt that starts
every record, so neither counts. Damage to the very last record still looks torn; peers' witnessed index covers that.

**Wrong guess.** I expected zeroing a file with 1 MiB writes to create large page cache folios and so slow later small
syncs. `BenchmarkWrite` (400 B records, 5,000 each, alternating, lightly loaded machine): 155, 175, 178 µs after 4 KiB
zeroing; 159, 173, 175 µs after 1 MiB zeroing. No difference, so the larger writes stay.

Opening rewrites and syncs the last record. After a failed fsync Linux marks the pages clean, so a restarted process
would otherwise read a record that is not on the disk and acknowledge it.
