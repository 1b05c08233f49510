# A partition prefix hid pending requests

**Found by.** An independent model tester.

**Symptom.** At headquarters, `want list --partition-prefix site-01/` omitted the wants that waited for that cut-off site. Taints and
backfills did the same.

**Cause.** The command took the realm to list from the prefix.

**Fix.** For these three lists the prefix is only a filter. Runs and partitions exist only in their own realm, so it still selects that.

**Test.** `TestPartitionPrefixKeepsPendingRequestsOfTheConnectedRealm`.

**Cost.** To list the site's own requests from headquarters, pass `--realm`.
