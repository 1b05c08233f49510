# `recover` of a moved realm stored the old addresses

An independent model tester (core) found it. It ran within a second of the last start. Every later attempt failed.

**Cause.** The survey replaced the addresses that had just answered by those in the Raft state.

**Fix.** A survivor keeps the address at which it has answered.

**Tests.** `TestSurveyKeepsTheAddressAtWhichAMemberHasAnswered`.

**Cost.** None.
