# A damaged manifest of any history blocked all restores, and verification missed some damage

**Found by** an independent model tester.

**Symptom.** With a damaged latest manifest of a replaced history, no restore from the archive worked, not even with `--history`.

**Cause.** The listing of restore points failed as a whole.

**Fix.** The listing returns the intact histories and names the damaged ones. A restore ignores those if `--history` names another, or if its backup has replaced them.
Otherwise it fails and lists the choices, because the damaged history may have later events. For the same reason nothing falls back to an earlier manifest by itself.
A running leader [writes the next](bug-new-archive-cleanup.md), and so does [a new one](bug-damaged-manifest-stops-uploads.md).

**Verification.**

- A flipped bit in the length of a piece's block table was harmless to reads, and went unreported. It is now reported.
- `realmlog verify` reports a latest manifest that is behind what the realm has recorded. `verify --archive` cannot: without the realm, a deleted newest manifest looks like a running upload.
- A damaged catalog page is rebuilt from the copy in its segment, with a warning, so the verification passes. That is unchanged.

**Tests.** `TestDamagedManifestBlocksOnlyTheRestoresThatMayNeedIt` on real processes, `TestVerifyReportsAFlippedBitInEachByteOfAPiece`, `TestPointBeforeTheRecordedOneIsReported`.
