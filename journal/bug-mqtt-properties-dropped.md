# Expired commands were delivered, and properties were not

**Found by** an independent model tester (user reports).

**Symptom.** A command with an expiry of 2 s arrived after 6 s. A request lost its response topic. An old retained message of a bridge was stored unmarked. A DISCONNECT with expiry 0 kept its session.

**Cause.** The decoder dropped the expiry, the payload format, the retain flag and the properties of a DISCONNECT, and a delivery did not read the metadata.

**Fix.** All are stored or applied, and a delivery has the properties. A resent retained message is only marked: without an ID it equals a new one, so dropping it could lose a real change. CONNACK does not announce `Retain Available = 0`, because clients would then refuse to publish messages that the manual says are stored.

**Test.** `TestSubscriberGetsThePropertiesOfUnexpiredMessages`, `TestMessageExpiryCountsFromTheCommit`, `TestDisconnectWithoutExpiryEndsTheSession`.

**Cost.** Each delivery decodes the metadata. The expiry compares the node's clock with the commit time.
