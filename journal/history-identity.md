# One history ID and one resume token

**Problem.** [Generations and founding IDs](read-generations.md) each covered one way to replace events, and tests on real
processes found what lay between them. After `fork resolve`, a merged replay returned `0 1 100 101 200 201 202`: both histories, no
error. A named consumer printed a second version 1 after a restore from the mirror. Five kinds of Go client appended
to a lost version. The founding ID also ended readers that had lost nothing.

## What identifies a history

| Option | Outcome |
| --- | --- |
| The chain hash at the reader's position | Rejected on paper. It alone covers a rollback of all disks, but a client cannot derive it for an event within a page, and a filtered copy has another chain. |
| The consensus group's ID | That was the founding ID. A mirror does not know it, and it has no ancestors. |
| The event in `REALM/$realm` that starts the history | Chosen, as a 56-bit hash of its ID. Every copy has it, so there is no new command or stored format. Like a Raft term, (history, position) names an event and all before it. |

One function answers how much of the log a client's history shares. A position is compared with that end, and a version with the
stream's head there. The latest history needs no lookup.

A realm whose disks were all rolled back starts no history. The mirror that resolves that fork sets the low 8 bits of the ID, and the
owner ignores them. The first version also did so when an abandoned history *returned* in a second fork. The model test refused
a valid token within 23 runs. Run 516 of a longer test found the same for a history that only extends its archive.

**Appends.** The first plan put the history into the append command. That is unnecessary: a consensus group has one lineage for life,
and the events before its latest history never change. So the receiving node checks before it proposes.

**The Go client's default.** "The latest history seen" is wrong: a read of stream Y would validate an old version of X. The client
keeps the first history of each realm, and tracks streams one by one only after it has seen a change.

## The token

A vector of *scanned* positions would fail every filtered reader after a restore of headquarters, whose scheduler always appends. The token has
the last *received* event per origin, and the cursor only as a hint that is ignored once invalid. So a client can derive it too, with one
integer comparison per event. With 200 origins it has 4,335 bytes; encoding and decoding it took 42 µs together, on a loaded host.
That is too much for each server-sent event, whose `id` is `NUMBER-HISTORY`.

It has a cost per page. An empty, stale merged page of 200 origins took 111, 130 and 132 µs, against 20 to 22 µs without a token
(`BenchmarkEmptyMergedPageOf200Origins`, loaded host). Checking the points is 42% of that, decoding 20% and encoding 9%. A bulk replay
does not notice it, but a thousand live subscribers of all origins would. Not tried: keeping the decoded, checked token within a subscription.

## Why integer cursors keep their offsets

Deleting them was the plan. But a loop that passes `cursor` as `after`, a KurrentDB position and the saves of existing consumers have only an
integer. They would have gone from an error to a silent gap. The offsets stay as the integer form of a history and an index.

They also solved the merged order. A reader that passed abandoned events and a new one that skipped them can stand at the same index.
So each resolved fork shifts the cursors from its first abandoned event, and an unshifted cursor shows a reader from before. That replaced
the `1:812` strings of HTTP. In the merged order such a cursor is refused only if its filter matches an abandoned event. The same leniency
in the replay of one realm skipped the new events at those positions; the model test found that in run 163.

## When events count as abandoned

The shared prefix can still grow after `fork resolve`. Skipping at once would leave a gap if it does. Blocking would stop all merged readers
for one slow site. So the old events stay in the merged order until the first new one arrives, and the command waits up to 5 s for that.

## The lineage of an unindexed backlog

Reading `$realm` through the index would make the first read at the head index a whole backlog. The unindexed part is scanned instead, headers only,
once per node: 82, 91 and 82 ns per event on one core of a loaded host (`BenchmarkFirstReadAtTheHeadOfAnUnindexedBacklog`), and it uses the read
concurrency. Not tried: committing the lineage with the watermarks, which would remove the scan.

## A consumer whose saves were restored

Its restored token is valid, so no token can help. Nor can a node know whether the restore lost anything. The consumer refuses if its last
save is of an earlier history and it selects its own realm. The confirmation is the new ID and not a flag, so a script that keeps it
does not disable the next check.

## Reading a forwarded append

`MinPosition` on each read would not cover listings or the merged order, and would block forever behind a cut link or after a restore of the
owner. The client makes one bounded call that waits for the position, with its history. Linearizable reads never move backwards, so that call serves all later ones.

## What the history ID does not replace

Each was checked by reading its users, and none was removed.

| Mechanism | Why it stays |
| --- | --- |
| Cursor offsets | They are the integer form of the ID, from which those of restores are derived. Programs of the first release have saved them. |
| `Incarnation` | It is the decoded `$realm` event whose hash is the ID. Its full ID is in the first release's API, links and Raft state. |
| The fence | It is a commit that starts a history at a mirror, so that old bytes beyond the watermark cannot commit. An ID cannot order that. |
| `Origin.Generation` | It is the compare-and-swap counter of the first release's mirror commands, and no client sees it. Apply reads no mirror, so it cannot compare IDs. |

**A copy of all disks keeps its ID.** Its bytes equal those of a realm that was shut down and moved. Only a new history at every start of all nodes
would separate them, and then each power cut would shift the cursors and stop every consumer. The chain hash separates them at their first different event.
