# One linked realm could use up a realm's limit of open requests

Found by an independent model tester. With 1,000 open backfills of headquarters, a site refused its own clients. Open wants also stopped its schedules and rebuilds.

**Cause.** The limits had one count for all requesters.

**Options.** A quota for each realm would lower what headquarters may ask of a site. A reserve for each of 1,000 sites would not bound the memory.

**Fix.** For every other requester, the realm with the most requests counts with at most a quarter of the limit. Its count includes the wants of its backfills and of its inputs.

**Tests.** `TestBackfillsOfAnotherRealmLeaveRoomForThoseOfOtherRequesters` and `TestWantsOfOneRealmCountOnlyUpToAQuarterOfTheLimitForOtherRequesters`.

**Cost.** A realm can hold 1.75 times its limit. Two realms together can still fill it. Wants in a checkpoint of an earlier release count as local.
