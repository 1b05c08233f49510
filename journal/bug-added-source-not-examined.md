# A partition stayed built without the events of an added source

**Found by** a model, in the known limits of the manual.

**Symptom.** Events between a run and the addition of the source were never examined. So it was for a job that returned after 7 days.

**Cause.** The search for a source started at its definition.

**Fix.** The state records when each pattern was first active, and a new source gets a gap from there. Its search reads one page per pass, so it delays only that job. Making sources part of the version was rejected, because that makes every instance stale. The rule starts at an epoch with a flag, so that a replay finds no gap which the other nodes lack.

**Test.** `TestEventsBeforeASourceWasAddedOrWhileItsJobWasLongDeletedAreLate`.

**Cost.** One replay of the source, for which clients' wants of the job wait. Unreadable events make all its partitions stale.
