# A replay of a mistyped origin succeeded without events

**Found by** an independent model tester.

**Symptom.** `replay --origin TYPO` and `replay --realm TYPO --group NAME` printed nothing and exited with 0. The second also created a group with that filter.

**Cause.** An origin is a pattern, and one without a match is valid. The command explained an empty result only for `--stream-prefix`.

**Fix.** Without `--follow`, the command fails with `unknown_realm` if every origin names an unknown realm. One known origin or pattern suffices, because other sites may connect later. The API is unchanged.

**Test.** `TestReplayOfOnlyUnknownOriginsFails` in `test/e2e` failed before.

**Cost.** One list request per origin, up to the first known one, after an empty replay and before a join or the start of a named consumer, which the first fix had missed.
