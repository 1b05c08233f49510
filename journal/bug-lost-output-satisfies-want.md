# A lost large output satisfied wants, and stopped consumers in other realms

**Found by** a model, in the known limits of the manual.

**Symptom.** After its chunks were gone, a want was satisfied by the instance, and a run in another realm failed until someone tainted it.

**Cause.** Only a run of the owner, or a want after a restore, checked the chunks.

**Fix.** A want of a client or of another realm checks an earlier instance. After a failed fetch, a consumer sends the owner such a want before it runs.

**Test.** `TestWantOfAClientIsNotSatisfiedByAnOutputThatTheNodesHaveLost` and `TestOutputThatItsOwnerHasLostIsRebuiltForAScheduledConsumerInAnotherRealm`.

**Cost.** Such a want takes up to 250 ms longer, and waits while every node with one of the chunks is down.
