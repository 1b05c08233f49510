# `--skip-expired` dropped new lines with exit status 0

**Found by** the manual's known issues.

**Symptom.** After retention, an import skipped a new UUIDv7 between deleted ones, every new line of a sealed stream, and the lines of a rotated log.

**Cause.** The flag took `event_id_expired` for evidence that the line was stored. It only says that it may have been.

**Fix.** A line is skipped once the import has read an equal event in its stream, through the archive or the uplink. If the stream is unreadable, it probes a similar, unused ID.
If the store accepts that, the refusal was a fingerprint of the line's own ID, and the line is skipped. In every other case the import fails at that line.
The first version failed after a retryable read error, so a tester showed that an outage of the archive stopped a growing log. That now counts as unreadable too.

Fingerprints for all UUIDv7s would let the store accept such a line, but take 10 bytes per event for good, which no site's budget allows.

**Test.** `TestImportSkipsOnlyExpiredLinesThatAreStored`, on real processes, and `TestGrownFileIsImportedDuringAnOutageOfTheArchive`.

**Cost.** The import reads each stream up to its last expired line, one page at a time, and keeps a hash per event.
Without that read, other content under a deleted ID is still skipped.
