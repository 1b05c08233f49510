# Earlier models filled a site's disk

**Found by** an independent model tester (builds), by reading the code.

**Symptom.** A site kept every exported `@hq/model/{day}`, so new models and its own outputs would stop fitting. It was not run on a full disk.

**Cause.** Nothing deleted a declared input that was current.

**Fix.** Below 256 MiB of headroom, the leader deletes the earliest on every node. It keeps constant inputs, the latest one and those of the last day's runs, and deletes nothing in a cut. Deletion by each node was rejected, because the repair would copy the chunks back.

**Test.** `TestEarliestUnusedInputsMakeRoomForALaterOne`.

**Cost.** A backfill of early days fetches them again. A new leader does not know what the last day's runs have read, so it deletes nothing for a day. The first fix deleted a model in use after a restart, as an independent model tester (review of builds) showed.
