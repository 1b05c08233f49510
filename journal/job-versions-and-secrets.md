# Job versions and secrets

## Versions

The default version was the hash of the directory without `jobs.yaml`, or nothing. A new argument, variable or input left old outputs `built`, and `job rebuild` did nothing.

| Option | Result |
| --- | --- |
| Each reader computes a hash of the definition | An upgrade makes everything stale, and the two releases disagree during it |
| Instances record a second hash | Needs a format, and sites of the release would record none |
| The publisher stores the hash in the existing key `version` | Chosen. Both releases read it, and no state changes |

A definition of the release keeps its old version for as long as the hashed keys are equal. `sources`, `time` and `secrets` are not hashed: the upgrade asks users to add them, and they do not change the command.

Applying `code/jobs.yaml` after `code` removed the code. Keeping it silently would run old files after an edit, so the request is refused, and names `code_hash: HASH` and `code_hash: none`.

## Secrets

`--pass-env` reached every job, and an unrelated one printed it into the permanent log. A job now names its `secrets`. The worker redacts all of its secrets in every log, and holds back only an end
of a write that could start one, so live logs are not delayed. `--inherit-env` remains for variables such as `PYTHONPATH`, whose values should not be redacted.

A site of the release ignores the key, and is allowed to: otherwise no order of upgrades would keep its jobs running. It imports the definition again once it has format version 3.

Jobs share the worker's user ID, so they can read its credential files and each other's environment. Another user ID per job needs root. The worker warns, and hides its own environment.

## A process that survives its worker

If the worker and its supervisor are killed together, no process of this program remains to kill a descendant that has called `setsid`. A PID namespace or a cgroup needs privileges that a worker
need not have, and a parent-death signal is not inherited. Only the worker reports results, so the survivor cannot change a partition. "One process" is therefore promised under a service manager that kills the cgroup, as the unit does.
