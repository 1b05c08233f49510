# After another `init` of headquarters, a new machine got the name of a running one

**Found by** an independent model tester (operator).

**Symptom.** A replacement exited, because its name appeared twice among the members.

**Cause.** Names get a suffix in every history but the first, and another `init` starts a first one.

**Fix.** A site of which an unknown machine has reported gets the suffix too. Continuing after the highest reported number would miss a machine that is down.

**Test.** `TestNoNameIsGivenAgainAfterAnotherInitOfHeadquarters`.

**Cost.** A machine that is invited with `--peer` or `--restore` before any of its site has reported can still get a used name.
