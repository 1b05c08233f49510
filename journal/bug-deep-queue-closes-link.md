# One event of 300 kB stopped shipping behind a deep modem buffer

An independent model tester found it. At 64 kbit/s with a buffer of 240 kB, every link closed after 15 s, and the next one started the same block again.

**Cause.** The initial credit of 192 KiB takes 24 s there. The control connection waited behind it, and timed out after 14 s although the bulk connection received all the time.

**Fix.** That timeout is 2 minutes while the bulk connection has since delivered at least 1,500 B/s and less than 1 MiB, which a queue explains.

That alone still lost the first link after 8 s, and took 65 s. The receiving end acknowledges data with a ping on the control connection. While the answer to one was queued, it sent no other,
because that connection had received nothing. The bytes of the bulk connection now count too. The tester's script then took 39 s without a timeout, and 38 s in the other direction.

**Tests.** `TestControlConnectionMayWaitBehindABoundedQueueOfBulkData` failed before. `TestPingAcknowledgesTheBytesOfAnotherSession` covers the second part.

**Cost.** If only the control connection dies while a slow transfer runs, its receiver can take 2 minutes to notice, instead of 14 s. An end that receives no transfer still takes 14 s.

**Limit.** A block that is interrupted starts again, so a link must stay up for as long as the largest block takes.
`TestKnownIssueInterruptedBlockContinuesOverTheNextLink` shows that. To continue inside a block needs a change of the protocol.
