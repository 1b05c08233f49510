# A source that returned missed its late events

**Found by** an independent model tester (builds).

**Symptom.** Of two sources below `sensor/`, one was removed and rolled back. The partition stayed `built` without its event.

**Cause.** A gap was recorded only if no source with the literal prefix remained.

**Fix.** A gap names the whole source by a digest, with the job's time. A search ends every gap within its range, so the events of an earlier release still count.

**Test.** `TestEventOfARemovedSourceIsLateOnceThatReturnsBesideOneWithItsPrefix`.

**Cost.** One more field in the state's checkpoint, which an earlier release ignores.
