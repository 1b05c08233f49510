# The Go client gave a replayed version the wrong history

An independent model tester found it. A client replayed version 2 of a stream, which a restore then replaced. After any unrelated call, its
append that expected version 2 was acknowledged. After a backward replay of a restored realm, a correct version was refused.

## Cause

A replay recorded one history per realm, that of its last event, and the first answer of any other call replaced it.

## Fix

The first history that a replay shows stays the default for the streams under its prefix. From the first sign of another history on, the
client tracks the newest replayed event of each stream, and uses its history only up to its version.

Asking for the latest history after each replayed page would be exact, but was rejected because it adds a call per origin to the start of
every replay.

## Test

`TestReplayedVersionKeepsItsHistoryAfterAnUnrelatedCall` and `TestEarlierEventDoesNotGiveItsHistoryToALaterVersion` in `client`.

## Cost

A replay across a restore keeps a map entry per stream of that realm. A version from outside the client, for a stream under the prefix of a
replay that saw none of its events since a restore, is refused until the stream is read.
