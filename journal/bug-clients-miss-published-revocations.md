# Clients did not learn the revocations of headquarters

**Found by** a model, while reading the manual's limits.

**Symptom.** A stolen node kept getting tokens from every client without a copied list.

**Cause.** Only nodes exchanged those records.

**Fix.** Nodes send them with authenticated calls, and clients verify and save them. See [the design](enrolled-fleet-life.md).

**Test.** `TestClientRefusesANodeThatOnlyHeadquartersHasRevoked`, `TestCommandsLearnOfARevokedNodeFromItsPeer`.

**Cost.** One header and one check of the node's chain per connection every 5 s. Each command downloads its realm's revocations.
