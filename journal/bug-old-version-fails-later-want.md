# A run of an earlier version failed a want that followed the fix

**Found by** the build simulation, in 1 of 10,200 new seeds.

**Symptom.** A job was changed during a run, and a client then wanted the partition. That run's failure ended the want.

**Cause.** Later wants got attempts of their own only if a source or an input could have changed.

**Fix.** Another version counts too, also for the failure of an input, which a further seed showed.

**Test.** `TestWantAfterAJobChangeIsNotFailedByARunOfTheEarlierVersion`.

**Cost.** None.
