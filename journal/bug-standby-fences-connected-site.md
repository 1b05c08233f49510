# A standby fenced a connected site

**Found by** an independent model tester of promotion.

**Symptom.** `restore --from-mirror` with its address stopped its mirror of a live site.

**Cause.** `CheckDisconnected` looked for a direct link, which a standby never has.

**Fix.** A linked standby refuses, and names headquarters.

**Tests.** `TestOldHeadquartersRefusesTheClientsThatStayAtItsAddress`.

**Cost.** None.
