# A returned headquarters ended the enrollment of a machine

**Found by** `TestEnrolledFleetSurvivesRandomOperations`.

**Symptom.** After an unplanned promotion, `join` exited with "the token is not an invitation", although the token was new.

**Cause.** The token has the addresses of both data centres. The old one was not yet fenced, lacked the invitation, and its refusal was taken as final.

**Fix.** A refusal is final only after every address has been tried.

**Test.** `TestCallPassesAnOldHeadquartersThatLacksTheInvitation`.

**Cost.** A wrong token is reported later, by up to 5 s for each address that does not answer.
