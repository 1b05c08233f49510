# A site built from a replaced instance whose input was tainted

**Found by** an independent model tester (builds).

**Symptom.** A model was rebuilt from another input, and its first input was tainted. The cut-off site, which held only the first model, kept building from it.

**Cause.** A taint named a replaced instance only together with its successor. The site could not follow the hidden lineage itself.

**Fix.** A taint also announces and follows a replaced consumer whose successor it does not reach, and leaves that partition valid. Before a run reads a predecessor, the site searches the announcements since its record.
No partition records that step, so the scheduler remembers the instances that it has followed. Otherwise each path to one would repeat it.

**Test.** `TestCutOffSiteUsesNoHeldInstanceWithATaintedHiddenInput`.

**Cost.** One more read per consumer of a taint. A site of the previous release taints its consumers, and never reads a predecessor.
