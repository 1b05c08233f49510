# A connected client failed at the expiry of a certificate that had been renewed

An independent model tester saw it. When the old certificate expired, a worker failed its runs for 27 s and exited, and so did `replay --follow`, although their files had the new one.

**Cause.** The client reads its certificate in each handshake, but the node checks the connection's certificate in each call, and nothing caused another handshake.

**Fix.** A gRPC connection reads the certificate again whenever half of the remaining validity has passed, and closes if that one lasts longer. The client then reconnects as after any failure.

**Not chosen:** closing the connection at the node when the certificate expires. Calls that race with that would still get `unauthenticated`, which no client repeats.

**Wrong guess.** My first two tests only appended, and passed without the fix: appends share one stream, which is authenticated at its start. The test now also reads.

**Test.** `TestConnectedClientContinuesWithItsRenewedCertificate` failed before.

**Cost.** One reconnection per renewal. A client whose clock is behind by more than the remaining validity at the renewal still fails.

## Regression: a renewal aborted a running backup

A second tester showed it. The connection closed under every call, and a backup, a restore or a verification cannot resume.

Each of those now opens a connection of its own, which no renewal closes. That costs one handshake per call, only with `GetClientCertificate`.
`TestBackupEndsWithItsClientButNotAtACertificateRenewal` failed before.

Not chosen: delaying the close during such a call, because the client's other calls would be refused after the expiry. Draining the old connection instead of closing it
would keep appends and subscriptions on the old certificate without limit.
