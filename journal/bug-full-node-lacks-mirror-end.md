# A node below its reserve could not read, archive or delete a mirror that had grown

Independent model testers found three symptoms on real processes.

- The node refused every read that included such a mirror.
- Headquarters filled up during an outage of the archive and stayed full after it (5 of 5 runs). Its leader was the node that had filled up first.
- A full node kept all its files once the released prefix had passed the end of its copy.

**Cause.** A full node extends no mirror, which protects the WAL. Reads and uploads needed the local copy up to the watermark.
Deletion needed it beyond the released prefix, and the skip to that prefix keeps the earlier files.

**Fix.** After `ErrMirrorBehind`, a full node repeats a client's read or an upload with `View.WithRemoteMirrors`. That uses an empty log in memory,
whose locator asks the peers for the committed chain hash. A backup without `--stale` does too (`TestFullNodeBacksUpAMirrorThroughItsPeers`); it used to fail. Transfers, the status and the state machine still see only the local copy.
`dropPrefix` deletes what precedes a skip, also below the floor of a site's mirror.

| Rejected | Reason |
|---|---|
| Copying into the reserve | It only postpones the failure, at the WAL's expense. |
| Reading remotely through the local log, as outside a copyset | Its unverified end would have to go, and a watermark in flight may count on it. |
| Moving leadership to the longest copy | With several origins no node need have all of them. |

As a check, the random simulations ran once with every read and upload forced through the remote log: 19,266 succeeded, and none was wrong.

**Tests.** `TestFullNodeReadsAMirrorThroughItsPeers`, `TestNodeBelowItsReserveServesReadsOfMirrors`, `TestFullLeaderArchivesAMirrorOfWhichItLacksTheEnd`
and `TestFullNodeDeletesFilesThatWereReleasedWhileItWasCutOff` fail without the fix.

**Cost.** Such a page crosses the network, including the part that the node has. No format changes.

**Open.** A stale read gets the local prefix, which does not grow (`TestKnownIssueStaleReadOfAFullNodeFollowsItsPeers`). That was left alone: a stale read must also work without peers,
so asking them first would delay it exactly when it is needed. Such a node reports itself as not ready, which is true of its mirrors.
