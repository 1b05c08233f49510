# Which instance does a cut-off site read?

**Problem.** Testers stopped a cut-off site in five ways although it held a usable model. Two had one cause: a run read only the latest instance, and only if no failure followed it.

**Rule.** While the owner is unresponsive, a run reads the latest valid instance whose output is held whole. Only a taint withdraws one.

| Option | Result |
| --- | --- |
| A failure never withdraws another realm's instance | Rejected. With a working link, a schedule would use the old model without end instead of causing another attempt. |
| Substitute the input only when the run is resolved | Rejected on paper. The result has a replaced input, so it is due at once. Each want of a consumer would repeat it, and its consumer's rebuild would close a loop. |
| Mark such a run stale, to keep the obligation | Rejected. A mark is direct staleness, which causes the same loop. |
| The evaluator takes an undelivered successor for staleness that no want waits for, as on a cycle | Chosen. The tests count one run per partition in the cut, and one after it. |

The obligation is a rebuild want in the append of the run. It stays open while the successor is undelivered, and so does the one that the replacement has caused.
A failure would repeat without end, because each attempt leaves such a want. So rebuild wants alone do not repeat a failure on the same inputs.

Whether an instance is undelivered changes without an event. The scheduler remembers which answers it gave, and each poll discards the verdicts if one has changed.

**Catch-up.** The first plan was a timeout on each request for an input. The request is canceled once its want proceeds, so a run that waits for a slot would start the timeout again.
Instead, a realm is unresponsive while it has not confirmed the position that the local log had 30 s ago. The time of a cut does not count, so a want directly after a short one still waits for the current input.

**Wrong guess.** I took the staleness of a held input to be enough for the flag. The simulation, with chunks that arrive late, found a want without it in 1 of 1,500 seeds: the cut ended during the run, and the staleness
then looked like a change after the want. A run now records that its lineage had something in transit.

**Not covered.** An input that the site has never held, such as tomorrow's `model/{day}`, and a new constant input that headquarters has not built.
