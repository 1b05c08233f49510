# Nothing asked for `cert delegate` after a restore

**Found by** an independent model tester (fleet).

**Symptom.** No machine was renewed, which only its own log showed.

**Cause.** The intermediates are in no backup, and the refusal was logged at debug level.

**Fix.** Status names each such node and each refused site. Machines still get the settings.

**Test.** `TestRestoredHeadquartersSendsSettingsAndTheMachineReportsTheMissingIssuer`, `TestRunningNodeFollowsHeadquartersAndSurvivesItsMistakes`.

**Cost.** The command is still needed: only the offline root key can sign an intermediate.
