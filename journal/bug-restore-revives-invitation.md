# A restore revived a canceled or used invitation

**Found by** a model, while reading the manual's limits.

**Symptom.** Its holder became an admin of the site.

**Cause.** The cancellation and the use were only events, which the new history lacked.

**Fix.** A record from before a restore or unplanned promotion has no invitations.

**Test.** `TestInvitationStaysCanceledOrUsedInANewHistory`, `TestPlannedSwitchNeedsTheOtherCertificateAndKeepsInvitations`.

**Cost.** Open invitations must be repeated then.
