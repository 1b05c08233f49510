# A restored realm missed late events

Found by an independent model tester. After a restore at any earlier time, a change of leader lost late events that had not been examined, and an idle realm appended four events per second.

**Cause.** The search stored a cursor as a position. After a restore, cursors have an offset.

**Fix.** It keeps cursors only to continue its reads, and takes positions from events and from the status.
A first version read the log's last event, which an existing test of the search's reads refused.

**Test.** `TestRestoredRealmRecordsOnlyTheSourcePositionsThatItHasExamined`. **Cost.** None.
