# A machine whose record was lost stayed unlisted

**Found by** a model, while reading the manual's limits.

**Symptom.** `--replace` and `cert rotate finish` did not know it.

**Cause.** A machine reported only changes, and headquarters ignored an unknown reporter.

**Fix.** Machines report again in each history, and a valid certificate restores its entry.

**Test.** `TestMachineIsListedAgainInANewHistory`.

**Cost.** One report per machine after a restore or promotion. A cut-off machine stays unknown until it returns.
