# Jobs got only the nodes of their worker's start

**Found by** an independent model tester (fleet).

**Symptom.** They failed once the first node was gone.

**Cause.** `REALMLOG_ENDPOINT` was computed once.

**Fix.** An enrolled worker passes the current members.

**Test.** `TestSiteMovesToOtherAddressesAndReplacesItsFirstNodeAndAWorker`.

**Cost.** None.
