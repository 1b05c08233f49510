# A connected client failed at the expiry of a certificate that had been renewed

An independent model tester saw it. When the old certificate expired, a worker failed its runs for 27 s and exited, and so did `replay --follow`, although their files had the new one.

**Cause.** The client reads its certificate in each handshake, but the node checks the connection's certificate in each call, and nothing caused another handshake.

**Fix.** A gRPC connection reads the certificate again whenever half of the remaining validity has passed, and closes if that one lasts longer. The client then reconnects as after any failure.

**Not chosen:** closing the connection at the node when the certificate expires. Calls that race with that would still get `unauthenticated`, which no client repeats.

**Wrong guess.** My first two tests only appended, and passed without the fix: appends share one stream, which is authenticated at its start. The test now also reads.

**Test.** `TestConnectedClientContinuesWithItsRenewedCertificate` failed before.

**Cost.** One reconnection per renewal. It fails a backup that is running then, with an error, as a second tester showed; that backup would have finished before. A client whose clock is behind by more than the remaining validity at the renewal still fails.
