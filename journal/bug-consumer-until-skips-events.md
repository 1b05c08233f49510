# A consumer with `until` skipped events after a new export

An independent model tester found it. A site ran `replay --realm hq --consumer NAME --until T` with a rising T. Headquarters then exported another prefix, and the consumer never got some events.

## Cause

In a filtered copy, newly exported events have new cursors and old times. The node skipped the events at or after T and returned an old one behind them, whose cursor the consumer saved.

## Fix

The consumer reads without `until`, and ends before the first selected event at or after it. A later run delivers the old event behind that one.
Refusing `until` for a filtered copy would have broken batch jobs at sites.

## Test

`TestConsumerWithUntilSkipsNoEventBeforeALateExport` in `client` failed before.

## Cost

A run reads on to the first selected event after `until`. With `--follow` it now ends there, instead of waiting forever.
