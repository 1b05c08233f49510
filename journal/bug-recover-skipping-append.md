# `recover` dropped an acknowledged skipping append

An independent model tester (core) found it. The append repeated one stored event, and the survivor had not learned of its commit. A later append took its version.

**Cause.** The salvage evaluated every append command as an ordinary one, for which a stored ID is a conflict.

**Fix.** It calls `evaluateCommand`, as the log does.

**Tests.** `TestUncommittedEventsIncludeASkippingAppendThatRepeatsAnEvent`.

**Cost.** None. An uncommitted rise of the floor is still not evaluated, because its pages may be in no log.
