# A planned switch could lose events

**Found by** an independent model review of the design, and of the manual.

**Symptom.** `promote` against a linked headquarters went on with a loss if the link failed. With `--planned`, a headquarters whose disks were rolled back passed, because its log was shorter than the mirror.

**Cause.** The safe behavior was an option, and the handover compared only positions, before the commit.

**Fix.** A request that begins as a planned switch fails unless it completes. The standby compares the chain hash of every log before and after the fence, and the command that changes the role has the final mark.

**Tests.** `TestPromotionThatBeginsAsAPlannedSwitchFailsIfTheLinkDoes` and `TestPlannedSwitchComparesChainHashes`.

**Cost.** Format version 4. A `promote` in the seconds before the standby notices a partition fails, and must be repeated. The pause has one more call between the data centres.
