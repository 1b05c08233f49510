# Two ages of the archive depended on which node led

An independent model tester (limits, and another one with the operator tools) found it. `restore_point_age_seconds` restarted with each term while the store was unreachable. With `max_age` of 30 s, a follower deleted segments 1 to 3 s after their upload.

**Cause.** The first was the age of the term. For the second, each process extended the committed age by its own uptime.

**Fix.** A new leader starts from the commit time of the first event that is not archived. A node restarts its clock from each age that another node commits.

**Tests.** `TestNewLeaderReportsTheAgeOfEventsThatAreNotArchived` and `TestArchiveClockContinuesFromTheAgeThatAnotherLeaderHasCommitted`.

**Cost.** Until its first upload a new leader can overstate the ages. Time without uploads that a new leader has missed delays the deletion of older segments.
