# A log follower ended before the log

An independent model tester found it. After `run cancel`, `run logs --follow` exited with 0 after 196,608 of 200,014 bytes. It also failed
in an outage of 13 s, while the run went on.

## Cause

The log ended with the seal of the run, but the worker of a revoked run appends its remainder later. The command did not retry transient
errors.

## Fix

The log of a revoked run ends with the worker's confirmation of the exit, or one lease timeout after the seal. The follower retries
transient errors.

## Test

`TestLogOfACanceledRunEndsWithTheExitOfItsJobOrItsLease` in `internal/orchestrator` and `TestLogFollowerOutlastsAnOutage` in `internal/cli`.

## Cost

If the worker is dead, the follower of a canceled run waits for one lease timeout.
