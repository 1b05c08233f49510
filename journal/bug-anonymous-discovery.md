# KurrentDB discovery needs no credentials

It is a limit of the first release, and still open. Anyone who reaches a node's gRPC port learns the members' addresses and roles.

KurrentDB's Go client attaches credentials to each call of its API, but not to the `Gossip.Read` and `GetSupportedMethods` calls with which it selects a node (`kurrentdb/impl.go`).
A refusal would lock out every client with several addresses, and an answer without the other members would end their failover. So no fix keeps those clients working.

`TestKnownIssueDiscoveryNeedsCredentials` in `test/compat` shows it.
