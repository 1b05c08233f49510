# One unacknowledged message stopped a session

**Found by** an independent model tester (user reports).

**Symptom.** A device ignored one long command. It got 63 more, and the same ones after each reconnect.

**Cause.** The window and the saved position advanced only by a prefix of the deliveries.

**Fix.** Each PUBACK frees its part of the window, and the record lists the exceptions.

**Test.** `TestOnlyAnUnacknowledgedMessageIsResent`.

**Cost.** Each reconnect replays from the oldest unacknowledged event.
