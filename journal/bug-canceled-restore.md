# A canceled restore left events and checkpoints in the next realm

An independent model tester (operator tools) found it. The events of a wrong file were later committed as those of a real site. In a second case, reads of a mirror failed with `internal` until a restart.

**Cause.** The staged directories stayed, and shipping takes what a mirror has for received events. An open mirror also never returns to an earlier checkpoint.

**Fix.** Before consensus first writes to a node that has staged anything, the node removes what the manifest does not name. Only then does it remove its marker. Each staging closes the open mirrors.

**Tests.** `TestCanceledRestoreLeavesNoEventsInMirrors` and `TestStagingForgetsTheCheckpointOfAMirrorOfAnEarlierStaging`.

**Cost.** The restoring node opens its mirrors twice more.
