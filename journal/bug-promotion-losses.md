# Two losses in a promotion

## Large outputs

A promotion kept the record of an output whose chunks the standby had yet to fetch, and a want for it was satisfied.

| Invariant | Enforced in | Rejected, by reasoning |
| --- | --- | --- |
| A planned switch commits only once the standby has every current output that the primary has | `awaitHandover`. It fetches before the fence, until a round finds nothing new or four have run, and once more after the fence | A fetch only after the fence pauses appends for the whole transfer. A timeout of 30 s for the transfer refuses every switch behind a large backlog |
| No want is satisfied by an instance whose run began in an earlier history, until some node is known to have each of its chunks | `classifyUse`. A lost output is tainted | A scan after each promotion would delay all builds, and miss a run that uploads to one data centre and reports to the other. A check of every output adds a poll to each build |

The second also covers a restore, which keeps no chunks.

**Open.** The pause includes one listing of the partitions of `hq`. A partition stays built until something in `hq` asks for it, so a consumer at a site fails first.

## The election after the restart

A node that restarts within its process has lost no write, so it accepted any undamaged majority as a sufficient set. That argument covers its own registration, but the same predicate counted its votes.
A voter with a rolled-back disk could elect it although the only intact copy of a committed entry was on a running third node. `TestContinuedNodeIsNotElectedByARolledBackVoter` lost that entry in 20 of 20 seeds.

The first version of the test passed, because the third node remembered the voter's later disk version and so revealed the rollback. It must have restarted too, as every node does in a promotion.

Now a continued node sets `FlagContinued` and counts like a confirmed one, so the rule is about the voters and not about the candidate.

## Races in the tests

Both appeared under random pauses of the processes for up to 7 s.

| Failure | Cause | Fix |
| --- | --- | --- |
| `recover` refused: the realm has a leader | The survivor was the leader, and refilled the wiped nodes before it had missed them | Restart them only once no survivor leads |
| The rename of a directory of the earlier archive failed | Headquarters had uploaded a segment into the same directory of the new one | Link each object |
