# A planned switch dropped state that is no event of a mirror

**Found by** an independent model tester of promotion and one of recorded histories.

**Symptom.** Early priority events went back to `not_found`. A switch back retired a live site again. The fences of sites were forgotten, and a fork archive vanished without a word.

**Cause.** A link carries only current mirrors, and `buildRoleManifest` kept the standby's own outdated list of retired realms.

**Fix.** The standby asks for a `Handover`, copies the priority batches into its own generation of each mirror, and commits marks, losses, fences and retirements with the role change. It also polls the retirements, for an unplanned promotion, and so refuses `retire`, which an independent model tester saw it undo.

**Open.** A missing fork archive is listed, but not copied. A mirror receives only its origin's current history, and an archive must precede its successor in the list of histories. See [the second attempt](bug-planned-switch-claims-no-loss.md).

**Tests.** `TestPlannedSwitchHandsOverPriorityEventsAndRetirements`, `TestPlannedSwitchCarriesFencesAndRetirements` and `TestEveryFieldOfTheStateIsClassifiedForARoleChange`.

**Cost.** Format version 4. One call per second between the data centres. Priority events are copied twice: before the fence, so that a failure stops nothing, and in the pause.
