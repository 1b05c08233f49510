# A partition list bypassed grants

**Found by.** An independent model tester.

**Symptom.** A user with only `read:hq/build/` listed a site's partitions and output URIs with `partition_prefix=site-01/`.

**Cause.** The access layer checked the realm of the request, and the orchestrator then replaced it with that of the prefix.

**Fix.** Both use `ResolvePartitionListRealm`, so the realm that is checked is the one that is listed.

**Test.** `TestPartitionListNeedsTheGrantForTheRealmOfItsPrefix`.

**Cost.** None.
