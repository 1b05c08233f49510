# A wrong `enrollment.addresses` could not be corrected

**Found by** an independent model tester (fleet).

**Symptom.** Machines that had fetched it never reached headquarters again.

**Cause.** They replaced their only list.

**Fix.** They keep the list that has answered until an address of the new one does.

**Test.** `TestMachineKeepsTheAddressThatWorks`, `TestEveryMachineRenewsAndNoRevokedOneAfterARandomLife`.

**Cost.** None.
