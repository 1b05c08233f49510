# A voter that missed a membership change never rejoined

Independent model testers found it twice: after a growth from three to five voters with the two other founders down, and after all
peers of a stopped node were replaced. A connected majority elected no leader.

**Cause.** A node probed only its stored members. The new members probed it, but only answers carry a membership.

**Fix.** A node probes every sender with a later membership, and until it is confirmed every configured node.

**Test.** `TestVoterThatMissedTheGrowthCompletesAMajority` failed before. The simulation had delivered messages by name, which hid
the missing address; `Realm.ChecksAddresses` drops them now.

**Cost.** A few probes during a boot.
