# Cancels and TTLs between realms

## Problem

The owner of another realm's want estimated the offset of the requester's clock, to expire the want during a cut. It also delayed runs by timers
while a link looked stalled, in case a cancel was on its way. Both were guesses. With the owner's clock ahead, a want expired before its TTL, and a stall,
a cut and a change of leader together still let a canceled want run.

## Invariant

A cancel or expiry takes effect when the owner imports it. No difference between two clocks makes a want expire early.

## Options

| Option | Result |
| --- | --- |
| A better estimate of the offset | The first event after a cut has no contact to compare with |
| No run without a recent contact | A cut would stop every build for that realm |
| Only the requester expires a want | A want of a realm that is down stays open without end |
| **The requester reports the deadline, and the owner counts the whole TTL from its import** | Chosen. No two clocks are compared. A want can outlive its TTL by the duration of a cut |

A run still waits for the backlog that its requester had reported at the import. That end is fixed, so the wait needs no timer, and it only saves work.

## What the simulation found

A want that was created while the realm clock was behind has the highest earlier commit time. If the clock was corrected before the scheduler had recorded a reading,
the want expired up to 1.9 s early, in 2 of the default seeds with clock errors. Such a deadline now counts from the step.

4 of 700 seeds with clock errors still expire a want early. In two, no scheduler saw a step forward, which then counts as an outage.
In the others, the want was created while a reading was being appended, and lost up to 0.3 s. Exempting such wants from that reading would need
another reading, and constant requests could then stop the scheduler.
