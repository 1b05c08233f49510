# A deletion that was planned before a fork resolution removed the shared prefix

A model found it by reading. A site's first deletion from a mirror could commit after a fork of that mirror was resolved.
It then deleted the files of the fork archive from which the nodes copy the shared prefix, so the new mirror never started.

**Cause.** The command is void if a checkpoint has changed since its plan. A resolution changes none while the mirror has no floor.

**Fix.** From format version 4 on, it is also void if it raises the floor of a fork archive.

**Test.** `TestDeletionThatWasPlannedBeforeAForkResolutionLeavesTheForkArchive`.

**Cost.** The site writes its checkpoints again.
