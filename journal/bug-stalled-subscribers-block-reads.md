# Stalled subscribers delayed small reads

**Found by.** An independent model tester.

**Symptom.** With 2,000 stalled subscribers of a 1 MB event, a read of one small event took 15 s.

**Cause.** Every read reserved its largest possible page in one queue, which advanced only by evictions.

**Tried.** Measuring the overdraft as the excess of the whole class left the read at 18 s. Encoded pages can exceed their reservations, so
small pages are counted by themselves.

**Fix.** A read that would wait first tries whether its page is below 1/32 of an unused overdraft, which is at most 512 KiB. If so, it is
served from that. Otherwise the page is dropped and the read waits.

**Test.** `TestSmallPageDoesNotWaitBehindStalledReaders`.

**Cost.** While memory is scarce, the start of a large page is read twice, and such a page still waits behind stalled readers.
