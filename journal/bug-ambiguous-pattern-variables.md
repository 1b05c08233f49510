# A pattern with two variables in a segment gave a job wrong values

An independent model tester found it. For `climate/{zone}-{day}`, the partition `north-2025-06-02` was built with the zone `north-2025-06`
and the day `02`.

## Cause

Each variable was a greedy expression, and nothing checked that the split was unique.

## Fix

A split in which the variables `month`, `day`, `hour` and `minute` have their ISO forms takes precedence. If the greedy and the lazy split
still differ, a want is refused or fails, and its message names both. Refusing every such path would have stopped `{day}-{zone}`, which
worked.

## Test

`TestSegmentWithSeveralVariablesIsSplitAtItsDateOrRefused` in `internal/orchestrator/partition`, and `testdata/ambiguous.txtar` in
`test/interfaces`.

## Cost

A job that relied on the greedy split of an ambiguous path needs another separator.

## A regression of the first fix

It required the ISO form of all time variables of a path or of none, so a tester found `{day}-{hour}` refused for `2027-01-08-09`.
Each segment is now split by itself, with the ISO or compact form for as many variables as possible, and digits for the others.
