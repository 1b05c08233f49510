# `user remove` did not name a site whose link had gone silent

**Found by** an independent model tester (fleet).

**Symptom.** The site kept accepting the user.

**Cause.** The command named only the links that were known to be down.

**Fix.** Sites acknowledge records, and the command names each that has not.

**Test.** `TestSiteConfirmsAChangeOnlyOnceItHasSavedIt`.

**Cost.** The command can take 3 s. Sites of format version 3 and those behind a relay are always named.
