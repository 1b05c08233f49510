# A removed user kept appending at a site behind a relay

**Found by** an independent model tester (operator).

**Symptom.** Revocations crossed the relay, but neither the addition nor the removal of a user did.

**Cause.** A realm got only the records of its own users, so a relay had none to pass on.

**Fix.** A node also sends a linked realm the users of the realms that it mirrors through that one. The records are signed, so the relay can withhold but not change them.
Sending every user to every site was rejected: it would reveal all names and grants to any stolen node.

**Test.** `TestChangesOfUsersCrossARelayWithoutTheirPasswords`.

**Cost.** A relay learns those names, grants and hashes of tokens. The hash of a password can be attacked by guessing, so it stays off the relay, and a new password works only over a direct link.
