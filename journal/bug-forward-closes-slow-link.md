# A large forwarded append closed a slow link

An independent model tester found it. At 64 kbit/s, each attempt to forward 320 kB closed a healthy uplink after about 12 s, and none arrived.

**Cause.** The receiving end acknowledges data with a ping. Its answer was queued behind the append, and yamux sends no second ping before that. So the sender heard nothing for 6.5 s.

**Fix.** If bytes have arrived while a ping is unanswered, `Session.Ping` opens and closes a stream that has no handler. Earlier releases close such a stream too.
Without new bytes it sends nothing, so a failed link is detected as before.

**Wrong guess:** a test with a slow writer would show it. There yamux lets the answer overtake the data; the test needs a socket buffer.

**Tests.** `TestPingSendsBytesWhileItsAnswerIsQueuedBehindData` failed before. In the tester's script, the append now arrives after 41 s, of which its bytes need 40 s.

**Cost.** A few frame headers per acknowledgement, in that state only.

## The timeout of the append

Variants of that script still failed, with no closed link: four appends of 150 kB at 64 kbit/s, and one of 320 kB at 32 kbit/s.
The timeout assumed 128 kbit/s for each append, so it ended attempts that were making progress.

**Fix.** It assumes 8 kbit/s. The owner gives the commit 30 s, whatever the size. Both variants now take one second more than their bytes need.
`TestForwardTimeoutOutlastsTheTransferOverASharedSlowLink` failed before.

**Not chosen:** a timeout that each written frame restarts. Socket buffers take a whole stream window at once, and a node that forwards through a peer sees no progress.

**Cost.** An owner that keeps its link alive but never answers holds the sender's memory for 1 s per KiB instead of per 16 KiB. The budget of each realm bounds that.

The new test then failed now and then at its first second. yamux sends a ping when a session starts, and if the test's data overtook its answer, the first call of `Ping` joined it.
My first answer only made the test wait for that exchange, and an independent reader refused it. A session now tracks that ping too.
`TestPingSendsBytesWhileTheFirstPingOfTheSessionIsUnanswered` forces that order and failed before; the earlier test forces the other.
