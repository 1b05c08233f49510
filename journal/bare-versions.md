# How is a version without a history treated after a restore?

**Problem.** A restore gives the versions of lost events to others. An append with `expected_version: 2` from a client that had read the lost
version 2 succeeded, and a read from 3 skipped two events. The request equals that of a client which has read the new version 2.

**Invariant.** A number that two histories may share is refused.

| Option | Result |
| --- | --- |
| Accept, and document it | The earlier state: a silent wrong answer by default |
| Refuse for good | Stops every KurrentDB client permanently |
| Refuse for a time | No timeout bounds how long a client keeps a version |
| Refuse above the stream's head at the restore, until an operator accepts | Chosen |

**Where the acceptance is.** It is the only event of `REALM/$realm/bare-versions/HISTORY`.

- In `REALM/$realm`, nodes of format version 2 would parse it as a restore.
- In the replicated state, mirrors would need a link message.
- In one stream for all restores, the check would need the event's position, which may be only in the archive, and so unreachable during a cut.
  With the history in the name, the head of the stream suffices, and checkpoints keep heads.

**Internal writers.** A node's components hold no version across a restore, which needs empty nodes, so one adapter gives them `current`.
A worker stops at any change of history, so its client trusts its versions. The check is called by the store and not by `View.ReadStream`,
so code that reads a state machine directly needs nothing.

**A wrong guess.** The check in the node seemed sufficient. But the Go client gave every bare version the first history that it had seen of the realm, so a
restarted program passed the check after any unrelated call. It now adds a history only for a stream about which it has had an answer. An exact set of those
would grow without bound in a writer of ever new streams, and a Bloom filter would vouch for others. The set has two generations; a forgotten stream is bare, which is refused.

**A second wrong guess.** A replay gave its history to every stream with its prefix, also to those that it had not returned. A restarted program that
subscribed after a restore thus passed the check with every stored version. The prefix now counts only for the founding history, with which a node refuses at
least as much as without one. Plans name that history, so a long replay of it records no streams; other replays add theirs to a bounded set.

## What cannot be decided

- **A stream that the client has seen since the restore.** A version that the program stored earlier equals one that it has just read.
- **Another `init`** founds a realm that knows nothing of the old one, so a bare cursor or version is valid there. `replay` therefore prints a token, and the manual uses only tokens.
- **A second restore from a newer backup** knows nothing of the history in between, so a version that both have is accepted.
- **A token beyond a mirror, in a history that the mirror lacks,** is valid if the site was restored during the cut, and lost if it was founded again. Both requests are equal.
  The token does not move, so no event is skipped; only `end: true` misled. A merged page now names such origins, because a refusal would stop all
  other origins for the length of one site's cut. A replay of that one realm has nothing else to return, and gets `unavailable`.

**Tests.** `TestBareVersionIsRefusedExactlyIfARestoreMayHaveReusedIt` compares origin and mirror with a model over random appends, restores and acceptances.
`TestBareVersionThatARestoreMayHaveReusedIsRefusedUntilItIsAccepted` covers each API, and `TestTokenPassesNoUnverifiedEventWithoutALink` the last case.

## Behavior in rare cases

- `restore accept-bare-versions` appends to `REALM/$realm/bare-versions/HISTORY`, so mirrors follow.
