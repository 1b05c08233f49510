# Added members could not move, and a clone diverted their messages

Independent model testers found three cases. A realm with two or more added members never resumed at new addresses, with or without
copied directories. And a running clone of an added member stopped a connected majority for over 45 s.

**Cause.** For an added member, a node dialed the address in the last probe from any process, or else the stored one, and never the
configured one. The two connections to a peer were dialed at different times, so they could reach different processes.

**Fix** (`core/addresses.go`). The stored address comes first. After 3 s without an answer, the node tries the reported and the configured
address in turn, and returns to the stored one when a process reports it. A change of address closes both connections. The flags in a probe
from another process than the answering one are ignored. Status shows an address only once it has answered, with the configured client addresses.

Preferring the configured address was rejected: it may belong to a running predecessor of the same name.

**Tests.** `TestRealmWithAddedMembersResumesAtNewAddresses`, `TestProbesOfACloneDoNotDivertMessagesFromAnAddedMember` and
`TestChangeOfAddressReplacesTheConnection` failed before.

A second model tester found that two moved members could alternate out of phase for 20 s. A probe that reports the configured address now selects it at once.

**Cost.** The stored address is not rewritten, so after each start two moved added members reach each other 3 s late.
