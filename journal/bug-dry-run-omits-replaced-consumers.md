# A taint's dry run listed too few partitions

**Found by** an independent model tester (builds), by reading the code.

**Symptom.** Consumers that had yet to follow a rebuilt input were tainted, but not listed.

**Cause.** The preview followed only the last instance of each partition.

**Fix.** It follows the replaced ones, as the taint does.

**Test.** `TestDryRunOfATaintListsTheConsumersOfReplacedInstances`.

**Cost.** One read per earlier instance.
