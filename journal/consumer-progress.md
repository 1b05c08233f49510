# Who knows what a consumer has processed?

**Problem.** Consumers and groups inferred it from their own records, from clocks and from lists of grants. Each inference had a case that it missed:

| Inference | Missed |
| --- | --- |
| The lost range starts after the last restored save | A second restore from a newer backup |
| The group's list of passed losses, with reset points and earlier losses | A member without a history; a restore that loses the reset |
| A save within 1 s of the start is a killed predecessor's | Two live processes on different nodes both succeeded |
| The grants of the last run, with users and added grants | After a grant was widened, version 1 of a stream arrived without version 0 |

**Invariant.** The application states its progress, the log orders its processes, and no selected event is omitted.

## Progress

A token has the application's last processed event of each origin, and the ordinary lineage check gives the exact range. No record is involved, so no restore can lose the evidence.
A member's token only grows, also when its shards move. A point changes its history only after a check, because a later event of the new history would otherwise hide the lost one.
Tokens are opaque, so a refusal has the token that continues before the loss.

Without a token, the range is reported as unknown. Requiring one always would stop every existing consumer, so it is required only once the saved tokens may hide a loss.

The design first deleted `history` and the list of passed losses. Both stay in a small form. A command that was killed has no token, and `--no-results` in a service's unit would
waive every later check too, whereas a confirmed history expires at the next loss. And Go members of format version 2 run their own logic on the same records, and learn of a reset only from that list.

A group still needs a reset after a restore of its realm. Continuing by itself would be wrong if a second restore brings back events that the application has discarded, because the saved tokens cover them.

## Claims

A run starts by saving the loaded cursor again. Every save expects the previous version, so a late save of a killed predecessor either precedes the claim and is loaded, or fails.
That costs one event per run, and no consumer starts while appends are refused. The start is checked before the claim, so that a mistyped filter stops no running process.
A second `ReadPages` needed two trackers, and could save a cursor without a token. It is now refused.

## Strict replays

| Option | Result |
| --- | --- |
| Keep the grants of the first run as part of the selection | A widened grant needs a new group; the silent case becomes a permanent stop |
| Require grants for the whole filter | Refuses a filter by type, and a pattern over sites, although every event is readable |
| Stop at the first matching event that is unreadable | Chosen. A new site stops the group until it is granted |

The node shortens the page by reading it again with a lower limit, because only the store can give it a token. Plans and fetched blocks omit events, so they need
grants for the whole filter; other users read pages. A node of format version 2 ignores the field, so the client also sends the prefixes that cover the filter as required: the second option.
The refusal names only the realm.

**Tests.** `TestProcessedTokenReportsExactlyTheLostEvents` and `TestOnlyTheLatestProcessOfAConsumerSaves` are seeded models. In `TestPromisesHoldAcrossRestores`,
a group member now discards events only if its own token is refused, so the checker fails if a token misses a loss.
