# The replay of a fork's archive was empty for a user who had only its grant

An independent model tester found it. The replay was authorized by the archive's name, but its events have the name of their origin, and were filtered by that.

Pages, plans and fetched groups now use the archive's name for both. It costs nothing.

`TestReplayOfAnArchiveFollowsTheGrantsOfTheArchive` and `TestPlannedReplayOfAnArchiveNeedsOnlyItsGrant` failed before.
