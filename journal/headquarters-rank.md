# Which of two headquarters is fenced

## Problem

Only an ancestor of a promotion was fenced. Five ordinary sequences gave a history outside that lineage, and so [two headquarters](bug-two-headquarters.md).

## Options

The rejected ones were ruled out by counter-examples, and not built.

| Option | Verdict |
| --- | --- |
| `recover` and `restore` ask the other data centre | Not enough: the standby can miss a recovery, and the link can be down |
| One number, which any signed proof enforces | The first guess, and wrong. After the loss of both data centres, a restore from an older backup has a lower number than the sites remember. They would fence it, and every repetition |
| The time of the last operator's command | A late `recover` of the old data centre would win, and clocks would decide |
| A number in the state or in an event's data | A restore from a mirror keeps no state, and a lineage has only IDs. So the epoch is part of the promotion's ID, which older nodes read as before |
| Two strengths of evidence | Built |

## Design

A **proof** may be years old. It fences a history only if that has a lower epoch, and differs from the proof's lineage by nothing but recoveries and promotions.
A restore therefore stays the operator's way out.

An **answer** from a configured address of the other data centre, after a read barrier there, shows a running realm. Any two ranks then compare, and the lower side fences itself.
An incoming connection counts only as a proof, so a rehearsal that dials production cannot win a tie. Of two unrelated realms the older wins, because the newer is the empty mistake.

A promotion's epoch exceeds every one that the standby knows, so a forced promotion of a returned headquarters wins.

The apply-time rules are unchanged, and the new ones run at the proposer. So this needs no format version. A site that commits two promotions in the wrong order corrects that at its next probe.
