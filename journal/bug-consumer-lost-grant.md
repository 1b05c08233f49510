# A named consumer skipped the streams of a grant that it lacked for one run

An independent model tester found it. A read grant was missing for one run, and the consumer then had versions 0 and 2 of a stream, but never 1.

A replay omits what its user cannot read, and the cursor passed those events. Groups already guarded against that.
A save now records the user's read prefixes. A start or a save by a user who lacks one of them, as far as the consumer selects it, gets `permission_denied`.

The first version took an absent list for "everything". A node of the first release reports none, so the upgrade would have stopped every consumer of a limited user. Those saves now record nothing.

`TestConsumerPassesNoEventThatItsUserCanNoLongerRead` in `client` failed before.

Cost: after a deliberate removal of a grant, the consumer needs a new name. A quiet follower saves nothing, as a tester showed, so one of a limited user also checks every 5 s
(`TestQuietFollowerStopsWhenItsUserLosesASelectedGrant`). A grant that is removed and restored between two checks still goes unnoticed.
