# Python's `Input` hid directories and outputs with a URI

**Found by** a model that listed the promises, and an independent model tester of clients.

**Symptom.** `path` was `None` for both, and the manual's example skipped them silently.

**Cause.** Every directory was taken for the parent of other inputs.

**Fix.** The manifest decides which paths are parents. An input has its `uri`, and the example no longer skips.

**Test.** `JobInputTest` in `TestPythonClientChoosesNodesAndFindsInputs`.

**Cost.** None.
