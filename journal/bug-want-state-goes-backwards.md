# A want went from `running` to `pending` before it failed

Found by an independent model tester. It showed at the owner and at third realms, between the end of the last run and the end of the want.

**Cause.** The state of an open want came from its partition, whose record did not say that no retry follows.

**Fix.** The record has `ends_wants` after a last attempt or `run cancel`, and the want then stays `running`.

**Test.** `TestWantStaysRunningUntilItsDecidedOutcomeIsRecorded`.

**Cost.** One optional field, which workers of the previous release omit. Other realms show `running` while a last attempt that its worker was at fault for awaits its repetition.
