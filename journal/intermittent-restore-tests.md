# Intermittent failures in the tests of restores and the archive

All causes were in the tests. None was a wrong answer.

## A listing lacked a stream after a fork

In CI, `site-02` listed fewer streams of `site-01` than the model had, right after `fork resolve`.

`site-02` deletes from its mirror what `site-01` has deleted. About 3 s after the test's backup, its floor passes the end of that backup.
It then cannot copy the shared prefix, so the resolution has `shared_position` 0 and the new mirror starts empty. A mirror promises only a prefix.
The model allowed that after a rollback, but not here. A fast host restores the site before the floor rises. The release resolves such a fork in the same way.

A temporary test waited for the floor and cut the link for 5 s around the resolution. It gave the message of CI, and `not_found` for a stream read.
It passed once the model omitted that one mirror at that site until it had caught up. The same holds for a site's copy of headquarters.

| Option | Result |
| --- | --- |
| Refuse reads until the mirror has its earlier length | Not built: the site would answer nothing for as long as it is cut off, and no other mirror promises a length. |
| Decide by the `shared_position` of the dry run | Not built: a deletion in progress can raise the floor afterwards. |
| Omit the mirror wherever the site has retention | Chosen. |

**Wrong guesses:** priority streams, the listing of a deleted prefix, and the filtered copy. None was involved.

## Other failures

The tests ran without the race detector at a load average of 80 to 220. Every 2 to 9 s, the test process, a third of its children, or all were stopped for 0.5 to 5.5 s.

| Failure | Cause | Change |
| --- | --- | --- |
| `archive repair` reported three gaps instead of one | The status reports a release before the files are deleted. The repair uploaded them while the node deleted them. | The test waits for the deletion. So does one that, by reading, could have found no gap. |
| `restore --from-mirror` ended with `outcome_unknown` | The leader of headquarters stalled during the fence. | The helper repeats an operator's command once. |
| `archive repair` found no source for events that the standby had | The standby was replacing its link after a stall. The repair refused, and said to repeat it. | The two tests that need a link repeat it. |
| `TestRandomOperations` waited for a forked mirror | A site that was cut off during a restore of headquarters had later checkpoint events. | Such forks are resolved. |

The operation `new-archive` also always failed, because it did not declare the archive as new.

The test of an upgraded site read its first local position while the release could still have a second deletion in progress.
It never failed, but under the race detector the logs used 30.9 MiB at that point in one run, above the threshold of 28 MiB. It now waits until no deletion is due.

## Open

By reading, a site's first deletion from a mirror can commit after a fork of that mirror was resolved, if it was planned before the fork.
It would then delete files of the fork archive from which a node still copies the shared prefix. The release has the same code. [It is fixed](bug-deletion-after-fork-resolution.md) from format version 4 on.
