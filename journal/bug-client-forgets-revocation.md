# A client forgot a revocation when its signer was retired

**Found by** an independent model tester (enrollment).

**Symptom.** With the `revoked.crl` that revoked a node of headquarters, a client sent its token to a stolen site node that this node had revoked earlier.

**Cause.** A client ignores what a revoked node has signed, so that a thief cannot disable it for good.

**Fix.** When `cert revoke` has the CA and revokes a node of headquarters at its endpoint, it copies the revocations of headquarters into the list.

**Test.** `TestListInheritsTheRevocationsThatARevokedNodeMayHaveSigned`.

**Cost.** The list grows, also by what a thief has committed at headquarters, which the sites enforce anyway.

## Without an endpoint

The command cannot know the revocations then. So a client also saves the first other node that has sent a record while its signer was valid, and keeps the record while either is valid.
That node enforces it for good, so forgetting it would help nobody. A first version accepted such a node at any time, which let the thief of a revoked signer and of any valid node disable clients.
`TestClientKeepsTheRevocationsOfARevokedSignerThatAnotherNodeHasSentBefore` covers both. A record that only its signer has sent cannot be told from a forgery, and is still forgotten.
