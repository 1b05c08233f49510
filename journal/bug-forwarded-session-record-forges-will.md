# A forwarded session record stored a will in any stream

**Found by** an independent model tester (clients).

**Symptom.** A site that could append to `hq/mqtt/` stored an event in `hq/commands/valve-7`.

**Cause.** `remote_appends` covered the session streams, and the collector trusts their records.

**Fix.** No other realm can append to a realm's session streams.

**Test.** `TestNoOtherRealmWritesAnMQTTSession`.

**Cost.** None.
