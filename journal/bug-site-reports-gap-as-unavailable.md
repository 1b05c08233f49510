# A site answered `unavailable` for its events in a gap

**Found by** the manual's known issues.

**Symptom.** Clients retried such a read in vain, and got no position from which to continue.

**Cause.** Only the text of an error crosses a link, and the site reported every failure of its uplink as transient.

**Fix.** The site reads the gap from that text, which every release of headquarters sends, and answers `events_lost`. The gap ends at the site's floor, because it has the later events.
It must contain a position of the request: headquarters also fails at a gap that contains only the floor, and a client that continued after that one would skip intact events.

**Test.** `TestSiteReportsAGapAsEventsLost`.
