# A large output did not cross a relay

**Found by** the manual's known issues.

**Symptom.** A site that mirrored another through headquarters got the record of a directory, but each run that read it failed.

**Cause.** Chunks were fetched only from their owner, and served only by it.

**Fix.** Without a link to the owner, a realm asks the uplink that relays it. The relay serves a chunk if its rules let the requester mirror the owner, and the owner's exports include the partition. It fetches what it lacks, and keeps that as any output that it has read.

**Tests.** `TestDirectoryCrossesARelay` and `TestRelayPassesOnlyTheOutputsThatItsRulesAndTheExportsOfTheOwnerPermit`, on real processes.

**Cost.** The relay stores the output for a day after its last read.

**Open.** A relay fetches only over a direct link to the owner, because requests have no hop count and two relays can mirror each other.
