# A kept version is refused after a second restore of one backup

An independent model tester found it. A reader saved `from` with the `history` of its page after one restore. After another restore of the
same backup it got `failed_precondition` with a loss from position 1, although every event that it had seen was kept. It is fixed for iterators, and open for a reader that saves the `history` of a page.

## Cause

A stream page has the latest history of its realm. The second restore does not know the ID of the first, so it cannot tell where they diverge.

## Options

These were examined by reading.

| Option | Obstacle |
| --- | --- |
| Accept an unknown history if the version precedes the restore | The ID may be of an older backup or of another `init`, so a lost version would be accepted. |
| Return the history of the stream's last version | Named consumers and the Go client notice a restore by the latest history in a page. |
| Let `Advance` keep the history of the last event | It helps only Go iterators. Each later page then looks up the stream at the end of that history, which at headquarters can need the archive. |
| Choose the ID of a restore so that some of its bits identify the backup | The other bits no longer suffice for uniqueness, and a chance match accepts a lost version. |

The `history` of the last event that was read works.

## Fix for iterators

`api.ReadStreamPages` repeats a read that is refused from position 1 with the history of its last event. Unlike the third option, that costs nothing until the refusal.
`TestStreamIteratorContinuesAfterASecondRestoreOnlyIfItsLastEventIsKept` failed before. The known-issue test for single reads is in `internal/store/machine/second_restore_test.go`.
