# Forwarded appends of one BatchAppend call were reordered

**Found by.** An independent model tester.

**Symptom.** 200 pipelined appends to a site's stream through headquarters were stored in another order than sent.

**Cause.** Each forwarded append travels by itself.

**Fix.** Within a call, an append to another realm starts once the previous one to its stream has ended. Waiting appends are charged to the
class `forward`, and delay no other stream.

**Test.** `TestBatchAppendsToAnotherRealmKeepTheOrderOfTheirStream`.

**Cost.** One round trip of the link for each append to the same remote stream, so a long pipeline can reach its deadlines. An append with
an unknown outcome can still be overtaken.
