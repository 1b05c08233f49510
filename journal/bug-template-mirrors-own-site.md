# A template that mirrors one site kept that site from starting

**Found by** an independent model tester (operator).

**Symptom.** Its nodes exited with "cannot mirror itself".

**Cause.** One template serves all sites.

**Fix.** An enrolled node omits its own realm from `mirrors`.

**Test.** `TestTemplateMayNameTheEnrolledSiteAmongItsMirrors`.

**Cost.** None.
