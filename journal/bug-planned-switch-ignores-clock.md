# A planned switch ignored the standby's clock

**Found by** an independent model tester of the core.

**Symptom.** A standby that was founded two days ahead was promoted, and 48 hourly ticks fired early.

**Cause.** Only a restore compared the clocks of linked realms.

**Fix.** The handover has the primary's realm time. A contradiction refuses the switch and its dry run, before the fence. An unplanned promotion has no link to ask, and stays unchecked.

**Test.** `TestPlannedSwitchRefusesAStandbyWithAnotherTime`.

**Cost.** None.
