# A repeated flag silently replaced the earlier one

An independent model tester found it. `append -f monday.jsonl -f tuesday.jsonl` imported only the second file, with exit status 0.

## Cause

The flag parser keeps the last value of a flag that is not a list.

## Fix

One check before the execution of any command refuses two different values for such a flag.

## Test

`testdata/ambiguous.txtar` in `test/interfaces`.

## Cost

A script that overrides a flag by repeating it now fails.
