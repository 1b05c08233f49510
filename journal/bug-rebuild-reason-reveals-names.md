# The reason of a rebuild told a filtered site hidden names

Found by an independent model tester. After late events at headquarters, a site's `taint list` named a hidden partition and its source stream.

**Cause.** The scheduler put the name of one stale partition and its cause into the reason of a taint of up to 24. That reason is copied to the records of all consumers and to the invalidations, which are exported.

**Fix.** The reasons for stale partitions and lost outputs are constant. They keep their prefixes, by which another realm recognizes a replacement. Redacting at the export was rejected: nodes of different releases must send the same bytes.

**Test.** `TestReasonOfARebuildForALateEventNamesNoStreamOrPartition`.

**Cost.** After the rebuild, the cause is only in the owner's stream `build/stale/PATH`. Earlier events keep their text.

**Not changed.** The reason of a cascade for a retired or restored realm names that realm, and the first also a partition.
