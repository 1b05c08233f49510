# A relative input named a partition that is not the predecessor

An independent model tester found it. `{hour-1}` of `10` was `9`, and `{day-1}` of `20270301` was `20270300`. The invented partitions were
built, and the wants succeeded.

## Cause

Any digits were a plain number, which kept its width only with a leading zero.

## Fix

A variable named `month`, `day`, `hour` or `minute` is a compact time or, with two digits, a part of one. A part keeps its width, and fails
the want if it needs a carry. Under another name, eight digits that are a date of this century fail the want if the two readings differ.

## Test

`TestOffsetOfATimeVariableFollowsTheCalendarOrFails` in `internal/orchestrator/partition`.

## Cost

A counter without padding needs a name other than these four.

## A variant

A tester showed that `{{day-6}..{day}}` of a compact day still counted numbers across the end of a month. Such an interval now becomes a list.
A range without a variable still counts numbers, so that stored backfills keep their partitions. `TestIntervalOfACompactTimeFollowsTheCalendar` shows it.
