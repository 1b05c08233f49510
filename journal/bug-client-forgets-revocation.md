# A client forgot a revocation when its signer was retired

**Found by** an independent model tester (enrollment).

**Symptom.** With the `revoked.crl` that revoked a node of headquarters, a client sent its token to a stolen site node that this node had revoked earlier.

**Cause.** A client ignores what a revoked node has signed, so that a thief cannot disable it for good.

**Fix.** When `cert revoke` has the CA and revokes a node of headquarters at its endpoint, it copies the revocations of headquarters into the list.

**Test.** `TestListInheritsTheRevocationsThatARevokedNodeMayHaveSigned`.

**Cost.** The list grows, also by what a thief has committed at headquarters, which the sites enforce anyway. Without an endpoint the command cannot know the revocations, so that case remains.
