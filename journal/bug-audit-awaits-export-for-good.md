# After restores of both realms, a site imported nothing any more

**Found by** the build oracle, in one of 9,000 new seeds.

**Symptom.** Every request of headquarters stayed open at the site.

**Cause.** The audit of a new history waits until each declared input that the site has read is exported again. Headquarters learns of one from the site's want, or from its own run.
The site's restore had lost the want, and that of headquarters the run.

**Fix.** An audit that has waited for a minute requests those partitions.

**Test.** `TestAuditRequestsAnInputThatIsNoLongerExported`. It was not reproduced on real processes.

**Cost.** Headquarters builds such an input if it lacks it.
