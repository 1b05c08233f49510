# After a new archive, a site that lost its disks could not ship again (partly open)

**Found by** an independent model tester, on real processes. Headquarters had lost a prefix of the site's mirror with its archive.

| Procedure | Cause | State |
|---|---|---|
| `restore FILE` failed to fetch events that were local | `export.Log.IsFiltered` looked for a placeholder down to position 1 | Fixed: it starts after the archived mark, for which the replicated state has the answer |
| After `init`, no fork showed, and after one did, its resolution never advanced | Both compared chain hashes in the lost prefix | Fixed: both use the lineages |
| `restore FILE --ignore-copies '*'` forks, and `fork resolve` is `unavailable` | A resolution copies the shared prefix | Open |
| A relay of that mirror stops, also during an outage after a restart | It reads the origin's `$exports`, which may be in the prefix | Open |

**A fix that made it worse.** Without the lookup of the placeholder, `fork resolve` succeeded, and the node then stayed at position 0 of the shared prefix. That lookup had been an accidental guard.
A resolution now reads the prefix's first event, and is refused if it cannot.

**Rejected.** A resolution without a shared prefix would put the site's earlier events into the merged order twice. A relay that takes an unreadable policy for none would send what the origin has restricted;
the policy would have to be in the replicated state, which needs format version 3. The stopped relay now shows in [the site's health](bug-new-archive-starves-new-site.md).

**Tests.** `TestMirrorIsKnownToBeUnfilteredWithoutTheArchivedPrefix`, `TestSiteThatIsInitializedAgainShipsAfterANewArchive` and `TestForkIsNotResolvedWhileItsSharedPrefixIsUnreadable` fail without their fixes.
`TestKnownIssueForkIsResolvedAfterItsSharedPrefixWasLostWithTheArchive` and `TestKnownIssueMirrorIsRelayedWithoutTheArchivedPrefix` show the rest.
