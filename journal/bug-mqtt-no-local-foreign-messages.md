# A bridge did not get the messages of another bridge with its client ID

**Found by** an independent model tester (connectors).

**Symptom.** A site's gateway received none of the commands that the gateway of headquarters had published.

**Cause.** No Local compared only the client ID.

**Fix.** It also compares the realm and the user.

**Test.** `TestNoLocalOmitsOnlyMessagesOfTheSameRealm`, `TestNoLocalComparesTheUser`.

**Cost.** Such a publisher's metadata also has `mqtt_user`.
